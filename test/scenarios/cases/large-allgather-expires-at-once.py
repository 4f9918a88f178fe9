"""An allgather of values within their limit must return them, without any fault. Here 18 ranks pass 16 MiB each.

--control uses 8 ranks. Each rank's output is discarded.
"""

import os
import subprocess
import sys
from pathlib import Path

from launcher import Cluster
from lib.scenario import MEBIBYTE, check_condition, exit_with_result
from lib.users import prepare_cluster

SIZE = 8 if "--control" in sys.argv else 18

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    processes = []
    for rank in range(SIZE):
        path = Path(cluster.scratch_directory, str(rank))
        path.write_text(os.urandom(8 * MEBIBYTE).hex())
        arguments = ("allgather", "job/1/values", f"--rank={rank}", f"--size={SIZE}", f"--file={path}", "--timeout=90s")
        processes.append(cluster.start_client(rank % 2, *arguments, stdout=subprocess.DEVNULL))
    messages = [message.strip() for process in processes if (message := process.communicate(timeout=120)[1])]
    check_condition(not messages, f"{len(messages)} of {SIZE} ranks failed: {messages[:1]}")
exit_with_result("every rank got the values")
