"""A commit that needs 20 s on a follower's link, longer than any attempt, must succeed and cross that link once.

With --control, it needs 2 s.
"""

import os
import sys

from launcher import Cluster
from lib.proxy import limit_follower_link
from lib.scenario import abort_scenario, check_condition, exit_with_result

VALUE_BYTES = 300_000 if "--control" in sys.argv else 3_000_000
BYTES_PER_SECOND = 150_000

with Cluster("--brokers", "2") as cluster:
    proxy = limit_follower_link(cluster, BYTES_PER_SECOND)
    cluster.require_success(1, "put", "job/1/state", "1")
    transaction = f"put job/1/data {os.urandom(VALUE_BYTES // 2).hex()}\n"
    status, output = cluster.run_client(1, "txn", input_text=transaction, timeout="60s")
    if proxy.limited_bytes < VALUE_BYTES:
        abort_scenario("the commit did not take the slow link")
    check_condition(status == 0, f"the commit failed: {output}")
    check_condition(proxy.limited_bytes < 1.5 * VALUE_BYTES, f"the follower sent {proxy.limited_bytes} bytes")
exit_with_result("the commit succeeded")
