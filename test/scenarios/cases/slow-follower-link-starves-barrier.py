"""A barrier times out if a rank's broker uses a follower that forwards values of 2 MB to the leader at 600 kB/s.

With --control, the values have 30 kB.
"""

import os
import sys
import threading
import time

from launcher import Cluster, wait_until
from lib.proxy import limit_follower_link
from lib.scenario import abort_scenario, check_condition, exit_with_result

VALUE_BYTES = 30_000 if "--control" in sys.argv else 2_000_000
BYTES_PER_SECOND, WRITER_COUNT = 600_000, 4


def repeat_writes(cluster: Cluster, key: str) -> None:
    transaction = f"put {key} {os.urandom(VALUE_BYTES // 2).hex()}\n"
    while True:
        cluster.run_client(1, "txn", input_text=transaction)
        time.sleep(1)


with Cluster("--brokers", "2") as cluster:
    proxy = limit_follower_link(cluster, BYTES_PER_SECOND)
    for index in range(WRITER_COUNT):
        threading.Thread(target=repeat_writes, args=(cluster, f"job/1/{index}"), daemon=True).start()
    if not wait_until(lambda: proxy.limited_bytes >= VALUE_BYTES, 20):
        abort_scenario("the commits did not take the slow link")
    ranks = [
        cluster.start_client(rank, "barrier", "job/2/step", "--rank", str(rank), "--size", "2", "--timeout", "20s")
        for rank in range(2)
    ]
    statuses = [process.wait() for process in ranks]
    check_condition(statuses == [0, 0], f"the barrier beside slow forwards exited with {statuses}")
exit_with_result("the barrier completed")
