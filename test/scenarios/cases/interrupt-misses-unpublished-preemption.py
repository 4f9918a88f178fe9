"""SIGINT to one launcher ends the grace period of another, whose preemption a paused broker has delayed.

With --control, the broker is not paused.
"""

import signal
import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

PROGRAM = ["--pmix-helper=", "sh", "-c", 'trap "" TERM; echo ready; exec sleep 600']

with Cluster("--members", "1", "--brokers", "2") as cluster:
    flags = ["-n2", "--ranks-per-node=1", "--prefix=job/1/"]
    launchers = [cluster.start_client(index, "exec", *flags, f"--node-index={index}", *PROGRAM) for index in range(2)]
    assert [launcher.stdout.readline() for launcher in launchers] == ["ready\n"] * 2
    if "--control" not in sys.argv:
        cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[0])
    launchers[0].terminate()
    time.sleep(1)
    launchers[1].send_signal(signal.SIGINT)
    time.sleep(1)
    cluster.signal_nodes(signal.SIGCONT, cluster.brokers[0])
    wait_until(lambda: all(launcher.poll() is not None for launcher in launchers), 12)
    statuses = [launcher.poll() for launcher in launchers]
    check_condition(statuses == [2, 2], f"the grace period continues 13 s after SIGINT: the statuses are {statuses}")
exit_with_result("the interrupt ended the grace period")
