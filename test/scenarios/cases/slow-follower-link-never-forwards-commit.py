"""A commit of 1.2 MB never completes if it enters through a follower whose link to the leader has 150 kB/s.

The commit needs 8 s at that rate. With --control, the rate is 300 kB/s.
"""

import os
import sys

from launcher import Cluster
from lib.proxy import limit_follower_link
from lib.scenario import abort_scenario, check_condition, exit_with_result

BYTES_PER_SECOND = 300_000 if "--control" in sys.argv else 150_000
VALUE_BYTES, OBSERVATION_SECONDS = 1_200_000, 40

with Cluster("--brokers", "3") as cluster:
    proxy = limit_follower_link(cluster, BYTES_PER_SECOND)
    cluster.require_success(1, "put", "job/1/state", "1")
    transaction = f"put job/1/data {os.urandom(VALUE_BYTES // 2).hex()}\n"
    status, _ = cluster.run_client(1, "txn", input_text=transaction, timeout=f"{OBSERVATION_SECONDS}s")
    if proxy.limited_bytes < VALUE_BYTES:
        abort_scenario("the commit did not take the slow link")
    check_condition(status == 0, f"the commit failed, although the follower forwarded {proxy.limited_bytes} bytes")
exit_with_result("the commit succeeded")
