"""A user's 20,000 watches continue after a pause of 28 s, in which another user has run 50,000 short ones.

The open watches take under three quarters of the leaf's limit. With --control the other user runs 10,000.
"""

import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster
from lib.watchers import send_command, start_watcher

RATE = 500 if "--control" in sys.argv else 2500

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    first = start_watcher(cluster, program, 5001, 20000)
    second = start_watcher(cluster, program, 5002, 5000)
    assert send_command(first, "pause") == "paused"
    float(send_command(second, f"{RATE} 20"))
    time.sleep(8)  # An ended watch becomes dormant within 5 s.
    output = send_command(first, "resume")
    check_condition(output.startswith("0 "), f"of user 5001, {output}")
exit_with_result("no watch ended")
