"""SIGINT to a launcher that has published a rank's failure ends another's grace period.

A paused broker makes the other launcher's preemption lose the commit.
"""

import os
import signal
import time

from launcher import Cluster, get_thread_states, wait_until
from lib.scenario import check_condition, exit_with_result

PROGRAM = ["--pmix-helper=", "sh", "-c", 'trap "" TERM; echo $$; exec sleep 600']

with Cluster("--members", "1", "--brokers", "2") as cluster:
    flags = ["-n2", "--ranks-per-node=1", "--prefix=job/1/"]
    launchers = [cluster.start_client(index, "exec", *flags, f"--node-index={index}", *PROGRAM) for index in range(2)]
    rank_process_ids = [int(launcher.stdout.readline()) for launcher in launchers]
    cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[0])
    assert wait_until(lambda: get_thread_states(cluster.brokers[0]["pid"]) == {"T"}, 10)
    launchers[0].terminate()
    time.sleep(1)
    os.kill(rank_process_ids[1], signal.SIGKILL)
    assert wait_until(lambda: cluster.run_client(1, "get", "job/1/pmi/abort")[0] == 0, 10)
    cluster.signal_nodes(signal.SIGCONT, cluster.brokers[0])
    launchers[1].send_signal(signal.SIGINT)
    wait_until(lambda: all(launcher.poll() is not None for launcher in launchers), 25)
    statuses = [launcher.poll() for launcher in launchers]
    check_condition(statuses == [137, 137], f"25 s after SIGINT, the statuses are {statuses}, expected 137")
exit_with_result("the interrupt ended the grace period")
