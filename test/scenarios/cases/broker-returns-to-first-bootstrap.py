"""A broker that has adopted a second bootstrap must not return to the first store.

kv2 and kv3 are paused and kv1 loses its disk, so kv1, kv4 and kv5 are bootstrapped. The broker restarts with its old
file, and adopts that store. kv2 and kv3 resume, and later kv1 restarts. With --control, they stay paused.
"""

import signal
import sys
import time

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    store.require_success(0, "put", "job/state", "first store")
    store.signal_nodes(signal.SIGSTOP, kv2, kv3)
    store.replace_disks(kv1)
    for omitted, name in ((kv2, "kv4"), (kv3, "kv5")):
        store.unlist_member(omitted)
        store.list_member(name)
    store.push_cluster_file(*store.members)
    store.bootstrap_members()
    store.start_nodes(*store.members)
    store.restart_nodes(store.brokers[0])
    assert wait_until(lambda: store.run_client(0, "get", "job/state", "--latest", timeout="2s")[0] == 1, 40)
    require_success(store.run_client(0, "put", "job/state", "second store"))

    if "--control" not in sys.argv:
        store.signal_nodes(signal.SIGCONT, kv2, kv3)
    time.sleep(3)
    store.kill_nodes(kv1)
    time.sleep(3)
    store.start_nodes(kv1)
    time.sleep(5)
    result = store.run_client(0, "get", "job/state", "--latest", timeout="20s")
    check_condition(result == (0, "second store"), f"a Latest read returned {result}")
exit_with_result("the broker stayed in the second store")
