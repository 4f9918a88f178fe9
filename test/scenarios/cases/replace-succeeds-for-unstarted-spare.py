""" "member replace" must not report success for a machine that has never run.

The store has the spare kv5. kv1 is dead, and is removed while "member replace kv1 kv4" awaits kv4, so kv5 takes its
vote. The command is then repeated. With --control, kv1 is not removed.
"""

import sys

from launcher import allocate_address, require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    kv5 = cluster.list_member("kv5")
    cluster.push_cluster_file(kv5)
    cluster.start_nodes(kv5)
    require_success(cluster.run_admin("member", "add", "kv5", "--spare", timeout="30s"))
    cluster.power_off(cluster.members[0])
    arguments = ("member", "replace", "kv1", f"kv4={allocate_address()}")
    assert wait_until(lambda: "to start and catch up" in cluster.run_admin(*arguments, timeout="2s")[1], 30)
    if "--control" not in sys.argv:
        require_success(cluster.run_admin("member", "remove", "kv1", "--deny"))
        assert wait_until(lambda: cluster.get_roles().get("kv5") in ("follower", "leader"), 20), "kv5 has no vote"
    status, output = cluster.run_admin(*arguments, timeout="3s")
    check_condition(status != 0, f"kv4 has never run, and the command printed: {output.splitlines()[0]}")
exit_with_result("the command awaits kv4")
