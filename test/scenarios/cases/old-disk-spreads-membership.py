"""A disk of a replaced store must not impose its membership on the current store.

Some members were removed and added again before a restore, so they have other Raft IDs in the replaced store: first
kv4 alone, and then a majority. Later kv4 is down, kv3 reboots, kv5 starts with its disk from before the restore,
and the operator forces a recovery. With --control, the disk of kv5 is empty.
"""

import sys
import time

from launcher import require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

for readded_indexes in ([3], [0, 1, 2]):
    with Machines("kv1", "kv2", "kv3", "kv4", "kv5") as store:
        *_, kv3, kv4, kv5 = store.members
        store.start_store()
        for member in (store.members[index] for index in readded_indexes):
            require_success(store.run_admin("member", "remove", member["name"]))
            store.replace_disks(member)
            store.start_nodes(member)
            require_success(store.run_admin("member", "add", member["name"]))
        require_success(store.run_admin("backup", store.backup_path))
        time.sleep(0.5)  # The disk of kv5 must record that the last change is committed.
        store.restore_backup()
        store.require_success(0, "put", "job/state", "after the restore")
        store.push_cluster_file(*store.members)

        store.kill_nodes(kv4)
        store.power_off(kv3)
        store.replace_disks(kv5, load_from="" if "--control" in sys.argv else "old")
        store.start_nodes(kv3, kv5)
        time.sleep(5)  # kv5 joins the restored store, which has too few recovered voters to give it a log.
        require_success(store.force_recovery())
        store.push_cluster_file(*store.members)
        store.start_nodes(kv4)
        check_condition(store.wait_for_members(15), f"all members run, and their roles are {store.get_roles()}")
        result = store.run_client(0, "get", "job/state", "--latest")
        check_condition(result == (0, "after the restore"), f"a Latest read returned {result}")
exit_with_result("all members served")
