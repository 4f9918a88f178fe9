"""A user gets 7,000 watches on a leaf where another has opened 14,000 while its first 20,000 were paused.

With --control the other user opens 3,000 during the pause.
"""

import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin
from lib.watchers import send_command, start_watcher

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    first = start_watcher(cluster, program, 5001, 20000)
    assert send_command(first, "pause") == "paused"
    time.sleep(6)  # This outlasts the feeds.
    later = start_program(cluster, program, 5001, 1, "job/5001/later/", 3000 if "--control" in sys.argv else 14000)
    assert later.stdout.readline() == "ready\n"
    send_command(first, "resume")
    require_admin(cluster, "job", "start", "job/5002/", "--user", 5002)
    output = start_program(cluster, program, 5002, 1, "job/5002/", 7000).stdout.readline().strip()
    check_condition(output == "ready", f"a watch of user 5002 was refused: {output}")
exit_with_result("the watches of user 5002 were admitted")
