"""A store that has lost a commit which a running broker has acknowledged must halt, even if the announcement was late.

b2 gets announcements 5 s late. It acknowledges a put, and is paused. All members lose power and that last write. b1
restarts and commits, and b2 resumes. With --control, b2 reads its put first, which pulls the announcement.
"""

import shutil
import signal
import sys
import time

from launcher import get_thread_states, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    b1, b2 = store.brokers
    store.start_store()
    store.restart_nodes(b2, flags=["--announce-delay=5s"])
    store.require_success(1, "get", "job/owner", "--token", store.require_success(1, "put", "job/owner", "old"))
    store.signal_nodes(signal.SIGSTOP, *store.members)
    for member in store.members:
        assert wait_until(lambda member=member: get_thread_states(member["pid"]) == {"T"}, 10)
        shutil.copytree(member["data_dir"], member["data_dir"] + ".old")
    store.signal_nodes(signal.SIGCONT, *store.members)
    token = store.require_success(1, "put", "job/owner", "new")
    if "--control" in sys.argv:
        store.require_success(1, "get", "job/owner", "--token", token)
    store.signal_nodes(signal.SIGSTOP, b2)
    store.kill_nodes(b1)
    store.replace_disks(*store.members, load_from="old")
    store.start_nodes(*store.members, b1)
    store.require_success(0, "put", "job/other", "1")
    store.signal_nodes(signal.SIGCONT, b2)
    time.sleep(7)
    result = store.run_client(1, "get", "job/owner", "--token", token, timeout="3s")
    check_condition(
        result != (0, "old"), f"on the broker that acknowledged {token}, a read with that token returned {result}"
    )
    check_condition(
        store.run_client(0, "put", "job/other", "2", timeout="3s")[0], "the store still acknowledges commits"
    )
exit_with_result("the store halted")
