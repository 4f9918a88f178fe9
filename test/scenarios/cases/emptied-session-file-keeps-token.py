"""An empty session file is a new session (docs/command-line.md), also after a save that got no lock.

With --control, the file is deleted instead of emptied.
"""

import fcntl
import signal
import sys
import time
from pathlib import Path

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

FLAGS = ("--members", "1", "--brokers", "1")

with Cluster(*FLAGS) as cluster, Cluster(*FLAGS) as other_cluster:
    session_file = Path(cluster.scratch_directory, "session")
    command = ("put", "key", "value", f"--session={session_file}")
    cluster.require_success(0, *command)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.members)
    writer = cluster.start_client(0, *command)
    time.sleep(1)
    with open(f"{session_file}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        cluster.signal_nodes(signal.SIGCONT, *cluster.members)
        assert "the session was not saved" in writer.communicate(timeout=60)[1]
    session_file.unlink()
    if "--control" not in sys.argv:
        session_file.touch()
    status, output = other_cluster.run_client(0, *command)
    check_condition(status == 0, f"the empty file is no new session: {output}")
exit_with_result("the file is a new session")
