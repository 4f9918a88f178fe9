"""A barrier command that is killed before it prints its token must print that round's token when it runs again.

Rank 0 has a session file, and its standard output is a full pipe, as behind a stalled log forwarder. It is killed after
the round has completed. With --control, it is stopped before the round completes, and so is killed at an earlier step.
"""

import fcntl
import os
import signal
import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    barrier = ("barrier", "job/1/ready", "--size", "2", "--rank")
    rank_arguments = (*barrier, "0", "--session", cluster.scratch_directory + "/session")
    _, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    process = cluster.start_client(0, *rank_arguments, stdout=write_descriptor)
    wait_until(lambda: "job/1/ready" in cluster.run_client(0, "job", "inspect", "job/1/")[1], 20)
    if "--control" in sys.argv:
        process.send_signal(signal.SIGSTOP)
    token = cluster.require_success(0, *barrier, "1")
    time.sleep(2)
    process.kill()
    process.wait()
    status, output = cluster.run_client(0, *rank_arguments, timeout="3s")
    check_condition((status, output) == (0, token), f"the rerun joined the next round: status {status}, {output}")
exit_with_result("the rerun printed the token of the completed round")
