"""A user with 20,000 open watches also runs 1,000 a second that end at their first change, and none of them stalls.

With --control it runs 300 a second.
"""

import sys

from launcher import Cluster
from lib.racks import build_shared_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster
from lib.watchers import send_command, start_watcher

RATE = 300 if "--control" in sys.argv else 1000

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    max_seconds = float(send_command(start_watcher(cluster, program, 5001, 20000), f"{RATE} 10"))
    check_condition(max_seconds < 1.5, f"a watch stalled for {max_seconds:.1f} s")
exit_with_result("each watch delivered its change within 1.5 s")
