"""The ranks get SIGTERM and their grace period, also if the launcher needs longer than that to list its processes.

The launcher is stopped for 4 s during the listing, which stands for a starved CPU. --control does not stop it.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

RANK_SCRIPT = "trap 'echo saved; exit' TERM; for index in $(seq 500); do sleep 300 & done; echo ready; wait"


def get_read_count(pid: int) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().partition("syscr:")[2].split()[0])


with Cluster("--members", "1", "--brokers", "1") as cluster:
    flags = ["-n", "1", "--pmix-helper=", "--grace-period=3s"]
    launcher = cluster.start_client(0, "exec", *flags, "sh", "-c", RANK_SCRIPT, stdout=subprocess.PIPE)
    assert launcher.stdout.readline() == "ready\n"
    initial_read_count = get_read_count(launcher.pid)
    launcher.terminate()
    if "--control" not in sys.argv:
        while get_read_count(launcher.pid) < initial_read_count + 100:
            pass
        launcher.send_signal(signal.SIGSTOP)
        time.sleep(4)
        launcher.send_signal(signal.SIGCONT)
    output = launcher.stdout.read()
    check_condition("saved" in output, f"the rank got SIGKILL without SIGTERM; the job printed {output!r}")
exit_with_result("the rank wrote its checkpoint")
