"""A restarted broker must dial the members that it has learned, if those of its cluster file are all gone.

The broker's file is updated after the first of four replacements, and the broker is not reloaded. With --control,
it is.
"""

import shutil
import sys

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    broker = cluster.brokers[0]
    cluster.require_success(0, "put", "key", "value")
    for number in range(4, 8):
        removed, added = cluster.members[0], cluster.list_member(f"kv{number}")
        cluster.push_cluster_file(added)
        cluster.start_nodes(added)
        require_success(cluster.run_admin("member", "add", added["name"], timeout="60s"))
        require_success(cluster.run_admin("member", "remove", removed["name"], timeout="60s"))
        cluster.kill_nodes(removed)
        cluster.unlist_member(removed)
        if number == 4 and "--control" in sys.argv:
            cluster.push_cluster_file(broker)
        elif number == 4:
            shutil.copy(cluster.cluster_file, broker["cluster_file"])
    assert cluster.wait_for_members(30)

    def has_saved_members() -> bool:
        with open(f"{cluster.directory}/{broker['name']}.roster.json") as file:
            return '"name":"kv7"' in file.read()

    assert wait_until(has_saved_members, 20)
    cluster.restart_nodes(broker)
    result = cluster.run_client(0, "get", "key", timeout="20s")
    check_condition(result == (0, "value"), f"the restarted broker, whose roster file lists kv7, answered {result}")
exit_with_result("the restarted broker reached the learned members")
