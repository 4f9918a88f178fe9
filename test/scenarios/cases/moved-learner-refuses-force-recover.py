"""An absent learner must not count in a forced recovery if the most recent log has the file's members and roles.

The learner kv4 gets a new address as the manual says, by its removal and addition. After a power loss, only kv1 and kv2
return. With --control, kv4 keeps its address.
"""

import sys

from launcher import Node, allocate_address, require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result


def add_learner() -> Node:
    learner = store.describe_member("kv4", allocate_address())
    arguments = ("member", "add", f"kv4={learner['address']}", "--learner")
    store.run_admin(*arguments, timeout="1s")
    store.push_cluster_file(learner)
    store.start_nodes(learner)
    require_success(store.run_admin(*arguments))
    return learner


with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    kv4 = add_learner()
    if "--control" not in sys.argv:
        require_success(store.run_admin("member", "remove", "kv4", "--deny"))
        store.replace_disks(kv4)
        kv4 = add_learner()
    store.push_cluster_file(kv1, kv2, kv3)
    store.power_off(kv1, kv2, kv3, kv4)
    store.start_nodes(kv1, kv2)
    status, output = store.force_recovery()
    check_condition(status == 0, f"force-recover counted the learner: {output}")
exit_with_result(output)
