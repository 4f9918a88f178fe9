"""Another Unix user must not be able to block the session file of `export ROOTCAST_SESSION=$(mktemp)`.

That user watches the shared temporary directory, and creates and locks FILE.lock for each new file.
--control leaves that user out. Needs root.
"""

import fcntl
import os
import signal
import subprocess
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
OTHER_USER_ID = 219001
ATTEMPT_COUNT = 5
RANK_SCRIPT = "export ROOTCAST_SESSION=$(mktemp); rootcast put job/1/address/0 node7:5000 --timeout 2s"


def lock_new_files(directory: str) -> None:
    os.setresgid(*[OTHER_USER_ID] * 3)
    os.setresuid(*[OTHER_USER_ID] * 3)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        names = set(os.listdir(directory))
        for name in names:
            if not name.endswith(".lock") and name + ".lock" not in names:
                try:
                    fcntl.flock(os.open(f"{directory}/{name}.lock", os.O_CREAT | os.O_EXCL, 0o666), fcntl.LOCK_EX)
                except OSError:
                    continue
        time.sleep(0.0005)


with Cluster("--members", "1", "--brokers", "1") as cluster:
    shared_directory = cluster.scratch.name + "/tmp"
    os.mkdir(shared_directory)
    os.chmod(shared_directory, 0o1777)
    os.chmod(cluster.scratch.name, 0o755)
    child_pid = os.fork()
    if child_pid == 0:
        try:
            if not IS_CONTROL:
                lock_new_files(shared_directory)
        finally:
            os._exit(0)
    results = [
        subprocess.run(
            ["sh", "-c", RANK_SCRIPT],
            env={**cluster.build_environment(0), "TMPDIR": shared_directory},
            capture_output=True,
            text=True,
        )
        for _ in range(ATTEMPT_COUNT)
    ]
    os.kill(child_pid, signal.SIGKILL)
    os.waitpid(child_pid, 0)
    failed_results = [result for result in results if result.returncode]
    check_condition(
        not failed_results,
        f"{len(failed_results)} of {ATTEMPT_COUNT} commands failed: "
        f"{[(result.returncode, result.stderr.strip()) for result in failed_results[:1]]}",
    )
exit_with_result(f"all {ATTEMPT_COUNT} commands succeeded")
