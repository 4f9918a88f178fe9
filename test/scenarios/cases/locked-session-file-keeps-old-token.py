"""A command that cannot save its token keeps the session from reading older data (docs/command-line.md).

Another program locks FILE.lock during a put, for more than 30 s. With --control it does so for 1 s.
The next read uses a broker that was paused meanwhile, and then has no member.
"""

import fcntl
import signal
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result, wait_for_exit

with Cluster("--members", "1", "--brokers", "2", "--link-delay", "500ms", "--announce-delay", "120s") as cluster:
    session_path = cluster.scratch_directory + "/session"
    cluster.require_success(0, "put", "job/1/state", "old", "--session", session_path)
    cluster.require_success(1, "get", "job/1/state", "--session", session_path)
    cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[1])
    put = cluster.start_client(0, "put", "job/1/state", "new", "--session", session_path)
    time.sleep(0.3)
    with open(session_path + ".lock") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        wait_for_exit(put, 1 if "--control" in sys.argv else 40)
    message = put.communicate(timeout=10)[1]
    assert put.returncode == 0 or "the command succeeded" in message, message
    cluster.kill_nodes(*cluster.members)
    cluster.signal_nodes(signal.SIGCONT, cluster.brokers[1])
    result = cluster.run_client(1, "get", "job/1/state", "--session", session_path, timeout="2s")
    check_condition(result != (0, "old"), f"the session read 'old' after its put of 'new' exited with {put.returncode}")
exit_with_result("the session read no older value")
