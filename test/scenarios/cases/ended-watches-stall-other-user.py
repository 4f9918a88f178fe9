"""A user's 15,000 watches deliver their changes after all 20,000 watches of another user on that leaf have ended.

Each of those ended at its first change, and their process stays connected. With --control it exits.
"""

import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001)
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    first = start_program(cluster, program, 5001, 1, "job/1/", 20000, 0)
    assert first.stdout.readline() == "0\n"
    if "--control" in sys.argv:
        first.kill()
    time.sleep(8)  # A feed outlives its last watcher by 5 s.
    result = start_program(cluster, program, 5002, 1, "job/2/", 15000, 14900).stdout.readline().strip()
    check_condition(result == "0", f"of 100 changes, the watches of user 5002 had not delivered after 15 s: {result}")
exit_with_result("the watches delivered their changes")
