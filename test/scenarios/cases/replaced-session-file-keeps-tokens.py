"""A session file that is replaced by an older empty one is a new session, also beside a FILE.unsaved of another store.

With --control, the empty file is newer than FILE.unsaved.
"""

import fcntl
import sys
import tempfile
import time
from pathlib import Path

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

with tempfile.TemporaryDirectory() as directory:
    session_file, empty_file = Path(directory, "session"), Path(directory, "empty")
    empty_file.touch()
    with Cluster("--members", "1", "--brokers", "1") as cluster:
        flags = ["--session", str(session_file)]
        cluster.require_success(0, "put", "job/1/first", "", *flags)
        # The command reads the file, and then cannot lock it to save its token.
        waiter = cluster.start_client(0, "get", "job/1/second", "--wait", *flags)
        time.sleep(1)
        with session_file.open() as locked_file:
            fcntl.flock(locked_file, fcntl.LOCK_EX)
            cluster.require_success(0, "put", "job/1/second", "")
            waiter.wait(60)
    assert Path(directory, "session.unsaved").exists()
    if "--control" in sys.argv:
        empty_file.touch()
    empty_file.replace(session_file)
    with Cluster("--members", "1", "--brokers", "1") as cluster:
        status, output = cluster.run_client(0, "put", "job/1/first", "", *flags)
        check_condition(status == 0, f"the new session failed: {output}")
exit_with_result("the empty file was a new session")
