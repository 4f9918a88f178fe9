"""A job that fails after a suspension, during which one launcher was killed, ends promptly and leaves no keys.

The surviving rank fails first, as one does that has lost its connection to a peer. The suspension is SIGTSTP and then
SIGSTOP, as under Slurm. --control does not suspend the job.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

# A killed launcher is noticed after twice --ttl plus 5 s, which is 13 s.
TTL_SECONDS, WAIT_SECONDS, TIMEOUT_SECONDS = 4, 30, 40
RANK_SCRIPT = 'echo ready; until [ -e "$0" ]; do sleep 0.2; done; exit 7'

with Cluster("--members", "1", "--brokers", "2") as cluster:
    gate = Path(cluster.scratch_directory, "gate")
    flags = ["-n2", "--ranks-per-node=1", "--prefix=job/1/", f"--ttl={TTL_SECONDS}s", f"--timeout={TIMEOUT_SECONDS}s"]
    program = ["--pmix-helper=", "sh", "-c", RANK_SCRIPT, str(gate)]
    launchers = [
        cluster.start_client(index, "exec", *flags, f"--node-index={index}", *program, stderr=subprocess.STDOUT)
        for index in range(2)
    ]
    if [launcher.stdout.readline() for launcher in launchers] != ["ready\n"] * 2:
        abort_scenario("the job did not start")
    if "--control" not in sys.argv:
        for launcher in launchers:
            launcher.send_signal(signal.SIGTSTP)
        time.sleep(2)
        for launcher in launchers:
            launcher.send_signal(signal.SIGSTOP)
    launchers[1].kill()
    launchers[1].wait()
    gate.touch()
    launchers[0].send_signal(signal.SIGCONT)
    has_exited = wait_for_exit(launchers[0], WAIT_SECONDS) is not None
    check_condition(has_exited, f"the launcher still waits for its killed peer after {WAIT_SECONDS} s")
    launchers[0].wait(60)
    wait_until(lambda: not cluster.require_success(0, "list", "job/"), 10)
    keys = cluster.require_success(0, "list", "job/").split()
    check_condition(not keys, f"the job left the keys {keys}")
exit_with_result("the job ended, and left no keys")
