"""A user without a rate can put 40 kB while another user's commits under many grants wait for their rate on the same
broker.

With --control the same callers all write under one of those grants.
"""

import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

JOB_COUNT = 200

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    require_admin(cluster, "grant", 5001, "array/1/", "--rate", 2)
    for index in range(JOB_COUNT):
        require_admin(cluster, "job", "start", f"array/1/{index}/", "--user", 5001)
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    assert (
        start_program(cluster, program, 5001, 0, 1 if "--control" in sys.argv else JOB_COUNT).stdout.readline()
        == "ready\n"
    )
    time.sleep(1)
    errors = []
    for _ in range(5):
        start_time = time.monotonic()
        status, output = run_as_user(cluster, 5002, 0, "put", "job/2/key", "v" * 40000, "--timeout", "5s")
        print(f"the put exited with status {status} after {time.monotonic() - start_time:.2f} s")
        if status:
            errors.append(output)
    check_condition(not errors, f"{len(errors)} of 5 puts of user 5002, who has no rate, failed: {errors[:1]}")
exit_with_result("the other user's puts succeeded")
