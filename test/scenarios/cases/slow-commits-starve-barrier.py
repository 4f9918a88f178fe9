"""A barrier must complete while commits succeed, although each write of the member's log takes 4.5 s.

With --control, a write takes 1 s. Needs strace, which injects the delay.
"""

import sys
import time

from launcher import Cluster
from lib.scenario import abort_scenario, check_condition, exit_with_result

WRITE_MILLISECONDS = 1000 if "--control" in sys.argv else 4500
MAX_FILE_NUMBER = 100

with Cluster("--members", "1", "--brokers", "2") as cluster:
    cluster.require_success(0, "put", "job/1/key", "fast")
    time.sleep(2)
    # A direct write has no fdatasync, but every append has one pwrite64 to a segment, which may not exist yet.
    member = cluster.members[0]
    paths = [f"--trace-path={member['data_dir']}/log-{number:010}" for number in range(MAX_FILE_NUMBER)]
    injection = ["--trace=pwrite64", f"--inject=pwrite64:delay_exit={WRITE_MILLISECONDS}ms", *paths]
    cluster.start_process(["strace", "-f", "-qq", "-o", "/dev/null", *injection, "-p", str(member["pid"])])
    time.sleep(1)
    start_time = time.monotonic()
    cluster.require_success(0, "put", "job/1/key", "slow")
    if time.monotonic() - start_time < WRITE_MILLISECONDS / 1000:
        abort_scenario("the write was not delayed")
    ranks = [
        cluster.start_client(rank, "barrier", "job/1/step", "--rank", str(rank), "--size", "2", "--timeout", "45s")
        for rank in range(2)
    ]
    statuses = [process.wait() for process in ranks]
    check_condition(statuses == [0, 0], f"the barrier with slow commits exited with {statuses}")
exit_with_result("the barrier completed")
