"""A broker must serve no store below the generation of its own cluster file.

The store is restored on other machines, which are paused when the broker reloads the new file.
With --control, they run.
"""

import signal
import sys

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    store.start_store()
    require_success(store.run_admin("backup", store.backup_path))
    token = store.require_success(0, "put", "job/state", "discarded")
    store.require_success(0, "get", "job/state", "--token", token)
    store.kill_nodes(*store.members)
    for omitted, name in zip(list(store.members), ("kv4", "kv5", "kv6"), strict=True):
        store.list_member(name)
        store.unlist_member(omitted)
    store.push_cluster_file(*store.members)
    store.start_nodes(*store.members)
    require_success(store.run_admin("restore", store.backup_path, "--stopped", "kv1,kv2,kv3"))
    if "--control" not in sys.argv:
        store.signal_nodes(signal.SIGSTOP, *store.members)
    store.push_cluster_file(store.brokers[0])
    is_refused = wait_until(lambda: store.run_client(0, "get", "job/state", "--token", token, timeout="2s")[0], 3)
    check_condition(is_refused, "the broker has reloaded the new store_generation, and answers from the replaced store")
exit_with_result("the broker refused the old token")
