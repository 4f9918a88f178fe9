"""A user's watch delivers a change while another user has idle watches on other leaves below the same relay.

Each of those leaves has 6,000 watches, which is within that user's limit there. With --control only 4 of the 10
leaves have them.
"""

import sys
import time

from launcher import wait_until
from lib.racks import Rack, build_shared_program, start_program
from lib.scenario import check_condition, collect_lines, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user, start_as_user

LEAF_COUNT = 4 if "--control" in sys.argv else 10
WATCH_COUNT = 6000
QUIET_LEAF_INDEX = 11
DELIVERY_TIMEOUT_SECONDS = 10

with Rack(12) as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001)
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    start_time = time.monotonic()
    for index in range(1, LEAF_COUNT + 1):
        print(
            f"leaf {index}:",
            start_program(cluster, program, 5001, index, f"job/1/{index}/", WATCH_COUNT).stdout.readline().strip(),
        )
    print(f"user 5001 started its watches in {time.monotonic() - start_time:.1f} s")
    time.sleep(1)

    watcher = start_as_user(cluster, 5002, QUIET_LEAF_INDEX, "watch", "job/2/state")
    lines = collect_lines(watcher.stdout)
    assert wait_until(lambda: lines, 10), "the watch printed no reset"
    time.sleep(0.5)
    start_time = time.monotonic()
    assert run_as_user(cluster, 5002, QUIET_LEAF_INDEX, "put", "job/2/state", "canceled")[0] == 0
    assert run_as_user(cluster, 5002, QUIET_LEAF_INDEX, "get", "job/2/state") == (0, "canceled")
    put_seconds = time.monotonic() - start_time
    is_delivered = wait_until(lambda: any("canceled" in line for line in lines), DELIVERY_TIMEOUT_SECONDS)
    print(
        f"put and get took {put_seconds:.2f} s, "
        f"and the watch printed {lines} after {time.monotonic() - start_time:.2f} s"
    )
    check_condition(
        is_delivered,
        f"the only watch of user 5002, on a leaf without user 5001, missed its change for {DELIVERY_TIMEOUT_SECONDS} s",
    )
exit_with_result("the watch delivered its change")
