"""A user's 20,000 watches continue after a pause, in which another user has opened as many on that leaf.

With --control the other user opens 8,000.
"""

import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster
from lib.watchers import send_command, start_watcher

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    first = start_watcher(cluster, program, 5001, 20000)
    assert send_command(first, "pause") == "paused"
    time.sleep(6)  # A paused watch holds its memory for up to 5 s.
    start_watcher(cluster, program, 5002, 8000 if "--control" in sys.argv else 20000)
    output = send_command(first, "resume")
    check_condition(output.startswith("0 "), f"of user 5001, {output}")
exit_with_result("no watch ended")
