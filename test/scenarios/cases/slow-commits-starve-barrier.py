"""A barrier must complete while commits succeed, although each sync of the member's log takes 4.5 s.

With --control, a sync takes 1 s. Needs strace, which injects the delay.
"""

import sys
import time

from launcher import Cluster
from lib.scenario import abort_scenario, check_condition, exit_with_result

SYNC_MILLISECONDS = 1000 if "--control" in sys.argv else 4500

with Cluster("--members", "1", "--brokers", "2") as cluster:
    cluster.require_success(0, "put", "job/1/key", "fast")
    time.sleep(2)
    injection, pid = f"--inject=fdatasync:delay_exit={SYNC_MILLISECONDS}ms", str(cluster.members[0]["pid"])
    cluster.start_process(["strace", "-f", "-qq", "-o", "/dev/null", "--trace=fdatasync", injection, "-p", pid])
    time.sleep(1)
    start_time = time.monotonic()
    cluster.require_success(0, "put", "job/1/key", "slow")
    if time.monotonic() - start_time < SYNC_MILLISECONDS / 1000:
        abort_scenario("the sync was not delayed")
    ranks = [
        cluster.start_client(rank, "barrier", "job/1/step", "--rank", str(rank), "--size", "2", "--timeout", "45s")
        for rank in range(2)
    ]
    statuses = [process.wait() for process in ranks]
    check_condition(statuses == [0, 0], f"the barrier with slow commits exited with {statuses}")
exit_with_result("the barrier completed")
