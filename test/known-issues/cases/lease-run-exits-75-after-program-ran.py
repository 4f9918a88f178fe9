"""`lease run` must not exit with 75, "the command had no effect", once its program has run.

The program ends on SIGTERM while another process holds the lock of the shared session file, as a suspended
command does. --control leaves the lock out.
"""

import fcntl
import sys

from lib.scenario import Cluster, check_condition, exit_with_result, wait_for_exit

PROGRAM_SCRIPT = "trap 'exit 0' TERM; sleep 600 & rootcast add job/1/runs 1; wait"

with Cluster("--members", "1", "--brokers", "1") as cluster:
    session_path = cluster.scratch.name + "/session"
    holder = cluster.start_client(0, "lease", "run", "--session", session_path, "--", "bash", "-c", PROGRAM_SCRIPT)
    assert holder.stdout.readline() == "1\n"
    with open(session_path + ".lock") as lock_file:
        if "--control" not in sys.argv:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        holder.terminate()
        status = wait_for_exit(holder, 60)
    message = holder.stderr.read().strip() if status == 75 else ""
    check_condition(status != 75, f"lease run exited with status 75 after its program had committed: {message!r}")
exit_with_result(f"lease run exited with status {status}")
