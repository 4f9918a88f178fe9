"""A launcher of release 0.9.0 notices that the next launcher was killed during a short suspension.

The suspension is SIGTSTP and then SIGSTOP, as under Slurm. --control does not suspend the job.
"""

import signal
import subprocess
import sys
import time

from launcher import Cluster
from lib.releases import get_release_path
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

# A killed launcher is noticed after twice --ttl plus 5 s, which is 17 s.
TTL_SECONDS, WAIT_SECONDS = 6, 35

with Cluster("--members", "1", "--brokers", "2") as cluster:
    flags = ["-n2", "--ranks-per-node=1", "--prefix=job/1/", f"--ttl={TTL_SECONDS}s", "--pmix-helper="]
    launchers = [
        cluster.start_process(
            [executable, "exec", *flags, f"--node-index={index}", "sh", "-c", "echo ready; sleep 600"],
            env=cluster.build_environment(index),
            stdout=subprocess.PIPE,
            text=True,
        )
        for index, executable in enumerate((get_release_path("0.9.0"), cluster.executable))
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
    launchers[0].send_signal(signal.SIGCONT)
    status = wait_for_exit(launchers[0], WAIT_SECONDS)
    check_condition(status is not None, f"the job still runs {WAIT_SECONDS} s after a launcher was killed")
    check_condition(status in (None, 2), f"the launcher exited with {status}: expected 2")
exit_with_result("the job failed")
