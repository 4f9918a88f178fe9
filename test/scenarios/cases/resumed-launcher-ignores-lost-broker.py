"""A launcher whose broker died during a suspension ends its ranks within 1.5 times --ttl plus --timeout of resuming.

The job has 2 nodes. The suspension is SIGTSTP and then SIGSTOP, as under Slurm. --control does not suspend the job.
"""

import signal
import subprocess
import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

TTL_SECONDS, TIMEOUT_SECONDS = 4, 5
# The documented bound is 11 s. The rest allows for a launcher's cleanup and a slow machine.
WAIT_SECONDS = 45


def signal_launchers(signal_number: int) -> None:
    for launcher in launchers:
        launcher.send_signal(signal_number)


with Cluster("--members", "1", "--brokers", "2") as cluster:
    flags = ["-n2", "--ranks-per-node=1", "--prefix=job/1/", f"--ttl={TTL_SECONDS}s", f"--timeout={TIMEOUT_SECONDS}s"]
    program = ["--pmix-helper=", "sh", "-c", "trap 'echo ended; exit' TERM; echo ready; sleep 600 & wait"]
    launchers = [
        cluster.start_client(index, "exec", *flags, f"--node-index={index}", *program, stderr=subprocess.STDOUT)
        for index in range(2)
    ]
    if [launcher.stdout.readline() for launcher in launchers] != ["ready\n"] * 2:
        abort_scenario("the job did not start")
    if "--control" not in sys.argv:
        signal_launchers(signal.SIGTSTP)
        if not wait_until(lambda: cluster.run_client(0, "get", "job/1/pmi/watcher/1")[1].strip() == "s", 4):
            abort_scenario("the launcher did not prepare for the suspension")
        time.sleep(1)
        signal_launchers(signal.SIGSTOP)
    cluster.kill_nodes(cluster.brokers[1])
    signal_launchers(signal.SIGCONT)
    if wait_for_exit(launchers[0], 60) != 2:
        abort_scenario("the job did not fail on the node that has a broker")
    has_exited = wait_for_exit(launchers[1], WAIT_SECONDS) is not None
    check_condition(has_exited, f"the launcher without a broker still runs {WAIT_SECONDS} s after the job has failed")
exit_with_result("both launchers have exited")
