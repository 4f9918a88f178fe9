"""A user's 20 lasting snapshot handles survive another user's excess of pins, although it also opens short handles.

Both users have pinned the lasting handles' versions, which retain almost nothing.
With --control there are no short handles.
"""

import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin
from lib.watchers import send_command

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001)
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    writer = start_program(cluster, program, 5001, 0, "job/1/")
    reader = start_program(cluster, program, 5002, 0, "job/2/")
    polling_steps = [] if "--control" in sys.argv else [(reader, "poll")]
    for process, command in [(reader, "put"), (writer, "open"), (reader, "open")] * 20 + polling_steps:
        assert send_command(process, command) == "done"
        time.sleep(0.1)
    cluster.require_success(0, "put", "job/2/key", "new")
    assert send_command(writer, "write") == "done"
    time.sleep(11)  # A member keeps each version for 10 s without a pin.
    cluster.require_success(0, "put", "job/1/key", "")
    time.sleep(7)  # The handle has then tried a renewal.
    output = send_command(reader, "read")
    check_condition(output == "old", f"a handle of user 5002 failed: {output}")
exit_with_result("the handles survived")
