"""A commit of 1.2 MB stops all writes while its client waits, if the link to the only running follower has 150 kB/s.

The commit needs 8 s at that rate. With --control, its client has a timeout of 2 s, so nothing resends it.
"""

import os
import sys
import time

from launcher import Cluster
from lib.proxy import interpose_proxy
from lib.scenario import check_condition, exit_with_result

BYTES_PER_SECOND = 150_000
COMMIT_TIMEOUT = "2s" if "--control" in sys.argv else "120s"
VALUE_BYTES, OBSERVATION_SECONDS = 1_200_000, 60

with Cluster("--brokers", "1") as cluster:
    leader, slow, stopped = cluster.members
    proxy = interpose_proxy(cluster, leader, slow, BYTES_PER_SECOND)
    cluster.kill_nodes(stopped)
    proxy.is_limited = True
    cluster.require_success(0, "put", "job/1/state", "1")
    start_time = time.monotonic()
    value_path = cluster.scratch_directory + "/value"
    with open(value_path, "wb") as file:
        file.write(os.urandom(VALUE_BYTES))
    large_put = cluster.start_client(0, "put", "job/1/data", "--file", value_path, "--timeout", COMMIT_TIMEOUT)
    time.sleep(2)
    status, _ = cluster.run_client(0, "put", "job/1/state", "2", timeout=f"{OBSERVATION_SECONDS}s")
    progress = f"{time.monotonic() - start_time:.0f} s, in which the follower received {proxy.limited_bytes} bytes"
    check_condition(status == 0, f"no write succeeded in {progress}; the large put has status {large_put.poll()}")
exit_with_result(f"writes resumed after {progress}")
