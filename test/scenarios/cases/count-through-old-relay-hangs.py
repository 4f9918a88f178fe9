"""A new leaf counts a range through a relay of release 0.8.0 whose parent is already upgraded, as in a rolling upgrade.

--control upgrades the relay too.
"""

import sys

from launcher import Cluster
from lib.releases import get_release_path, require_members, upgrade_nodes
from lib.scenario import check_condition, exit_with_result

RELAY, OTHER, LEAF = 0, 1, 2
KEYS = [f"queue/{index:05}" for index in range(20_000)]

with Cluster("--members", "1", "--brokers", "3", "--fanout", "2", executable=get_release_path("0.8.0")) as cluster:
    cluster.require_success(OTHER, "txn", input_text="".join(f"put {key} value\n" for key in KEYS))
    upgrade_nodes(cluster, *cluster.members)
    require_members(cluster)
    if "--control" in sys.argv:
        upgrade_nodes(cluster, cluster.brokers[RELAY])
    upgrade_nodes(cluster, cluster.brokers[LEAF])
    cluster.require_success(LEAF, "put", "ready", "1")
    for start, end in ((77, 19_000), (5_000, 12_345), (3, 9_000)):
        flags = ["--count", "--start", KEYS[start], "--end", KEYS[end]]
        result = cluster.run_client(LEAF, "list", "queue/", *flags, timeout="5s")
        check_condition(result == (0, str(end - start)), f"{flags} returned {result}; expected {end - start}")
exit_with_result("the new leaf counted each range")
