"""A broker with an outdated file must work as long as that lists one running member of the store.

The brokers' file is from before a forced recovery, and two of its three members have since been replaced.
One broker restarts. With --control, there is no forced recovery.
"""

import sys

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    if "--control" not in sys.argv:
        store.kill_nodes(kv3)
        store.power_off(kv1)
        store.start_nodes(kv1)
        assert wait_until(lambda: "leader" not in store.get_roles().values(), 20), "kv2 still leads"
        require_success(store.force_recovery())
        store.start_nodes(kv3)
    for removed, name in ((kv1, "kv4"), (kv2, "kv5")):
        assert store.wait_for_members(20), f"the members have the roles {store.get_roles()}"
        added = store.list_member(name)
        store.push_cluster_file(*store.members)
        store.start_nodes(added)
        require_success(store.run_admin("member", "add", name))
        require_success(store.run_admin("member", "remove", removed["name"]))
        store.kill_nodes(removed)
        store.unlist_member(removed)
    store.restart_nodes(store.brokers[1])
    for index in (0, 1):
        status, output = store.run_client(index, "put", "job/state", "1", timeout="20s")
        check_condition(status == 0, f"put on broker {index} exited with status {status}: {output}")
exit_with_result("both brokers served")
