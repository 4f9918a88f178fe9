"""SIGINT to a launcher must fail a preempted job, and end its grace period after 3 s.

Node 0 of three gets SIGTERM and then SIGINT. With --control every launcher gets the SIGINT.
"""

import signal
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result, wait_for_exit

IS_CONTROL = "--control" in sys.argv

with Cluster("--brokers", "3") as cluster:
    launchers = [
        cluster.start_client(
            node_index,
            "exec",
            "-n",
            "3",
            "--prefix",
            "job/1/1/",
            "--node-index",
            str(node_index),
            "--ranks-per-node",
            "1",
            "--pmix-helper=",
            "--",
            "sh",
            "-c",
            'trap "" TERM; echo started; exec sleep 600',
        )
        for node_index in range(3)
    ]
    for launcher in launchers:
        assert launcher.stdout.readline() == "started\n"
    launchers[0].terminate()
    time.sleep(1)
    for launcher in launchers if IS_CONTROL else launchers[:1]:
        launcher.send_signal(signal.SIGINT)
    assert wait_for_exit(launchers[0], 10) == 2
    cluster.require_success(0, "delete", "--prefix", "job/1/1/")
    time.sleep(12)
    statuses = [launcher.poll() for launcher in launchers]
    check_condition(
        statuses == [2, 2, 2],
        f"15 s after SIGINT to node 0, and 12 s after the deletion of the job's prefix, "
        f"the exit statuses are {statuses}; expected [2, 2, 2]",
    )
exit_with_result("every launcher exited with status 2")
