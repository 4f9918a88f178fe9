"""A job must outlast a broker's restart that is shorter than --ttl, which is 30 s by default.

The broker of node 1 is down for 24 s, from 8 s after the job's start. With --control it is down for 15 s.
"""

import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result, wait_for_exit

OUTAGE_SECONDS = 15 if "--control" in sys.argv else 24

with Cluster("--brokers", "2") as cluster:
    launchers = [
        cluster.start_client(
            node_index,
            "exec",
            "-n",
            "2",
            "--prefix",
            "job/1/1/",
            "--node-index",
            str(node_index),
            "--ranks-per-node",
            "1",
            "--pmix-helper=",
            "--",
            "sleep",
            "40",
        )
        for node_index in range(2)
    ]
    time.sleep(8)
    cluster.kill_nodes(cluster.brokers[1])
    time.sleep(OUTAGE_SECONDS)
    cluster.start_nodes(cluster.brokers[1])
    statuses = [wait_for_exit(launcher, 40) for launcher in launchers]
    check_condition(
        statuses == [0, 0],
        f"after a broker outage of {OUTAGE_SECONDS} s with --ttl 30s, the launchers exited with {statuses}, "
        f"expected [0, 0]: {launchers[0].stderr.read().strip() if statuses[0] else ''}",
    )
exit_with_result(f"the job outlasted a broker outage of {OUTAGE_SECONDS} s")
