"""On or below a broker of release 0.3.0, a watch names a key that was deleted before the watcher's grant.

It watches on a relay of that release, and on an upgraded leaf below it. With --control, all brokers are upgraded.
"""

import os
import sys
import time

from lib.scenario import Cluster, check_condition, collect_lines, exit_with_result, wait_until
from lib.users import prepare_cluster, require_admin, start_as_user

IS_CONTROL = "--control" in sys.argv
USER, RELAY, LEAF = 218001, 0, -1

with Cluster("--members", "1", "--brokers", "6", "--fanout", "2") as cluster:
    prepare_cluster(cluster)
    if not IS_CONTROL:
        for broker in cluster.brokers[:LEAF]:
            broker["argv"][0] = os.environ["ROOTCAST_PREVIOUS_BINARY"]
    cluster.restart_nodes(*cluster.brokers[:LEAF])
    time.sleep(1)  # A leaf that reaches no relay connects to a member.
    cluster.restart_nodes(cluster.brokers[LEAF])
    for description, index, prefix in (("the relay", RELAY, "job/7/"), ("the leaf", LEAF, "job/8/")):
        token = cluster.require_success(index, "put", prefix + "state", "1")
        # This watch keeps the broker's feed open.
        wait_until(collect_lines(cluster.start_client(index, "watch", "--prefix", prefix).stdout).copy, 10)
        cluster.require_success(index, "put", prefix + "secret", "value")
        cluster.require_success(index, "delete", prefix + "secret")
        require_admin(cluster, "grant", USER, prefix)
        lines = collect_lines(start_as_user(cluster, USER, index, "watch", "--prefix", prefix, "--after", token).stdout)
        wait_until(lines.copy, 10)
        time.sleep(0.5)
        print(description, lines)
        check_condition("secret" not in "".join(lines), f"a watch on {description} named a key from before its grant")
exit_with_result("the watches named no earlier key")
