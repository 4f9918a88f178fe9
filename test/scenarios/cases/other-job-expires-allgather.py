"""An allgather of a few bytes must not fail because another job deletes its own 320 MiB. There is no fault.

The brokers' links take 200 ms, so that the deletion falls between the release and the ranks' reads.
Without that delay, 2 of 4 deletions failed a loop of allgathers. --control deletes 32 MiB.
"""

import os
import sys
import time
from pathlib import Path

from launcher import Cluster, wait_until
from lib.scenario import MEBIBYTE, check_condition, exit_with_result
from lib.users import prepare_cluster

with Cluster("--members", "1", "--brokers", "2", "--link-delay", "200ms") as cluster:
    prepare_cluster(cluster)
    path = Path(cluster.scratch_directory, "value")
    for index in range(2 if "--control" in sys.argv else 20):
        path.write_bytes(os.urandom(16 * MEBIBYTE))
        cluster.require_success(0, "put", f"job/2/{index}", f"--file={path}")
    arguments = ("allgather", "job/1/addresses", "--size=2", "--timeout=30s", "address", "--rank")
    processes = [cluster.start_client(0, *arguments, "0")]
    wait_until(lambda: "job/1/addresses" in cluster.run_client(0, "job", "inspect", "job/1/")[1], 20)
    processes.append(cluster.start_client(1, *arguments, "1"))
    time.sleep(0.3)
    cluster.require_success(0, "delete", "--prefix", "job/2/")
    for rank, process in enumerate(processes):
        output, message = process.communicate(timeout=60)
        check_condition(output.split() == ["address"] * 2, f"rank {rank}: {message.strip()}")
exit_with_result("both ranks got the values")
