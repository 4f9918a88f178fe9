"""A user's snapshot handle survives the death of its member after another user's pins have exceeded their limit.

Both users read through that member, so the others have only adopted pins. With --control the writer keeps 30 handles.
"""

import re
import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

HANDLE_COUNT = 30 if "--control" in sys.argv else 100

with Cluster("--members", "3", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001)
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    reader = start_program(cluster, program, 5002, 0, "read")
    assert reader.stdout.readline() == "ready\n"
    writer = start_program(cluster, program, 5001, 0, "write", HANDLE_COUNT)
    assert writer.stdout.readline() == "done\n"
    time.sleep(11)  # A member keeps each version for 10 s without a pin.
    cluster.require_success(0, "put", "job/1/key", "")
    time.sleep(2)
    parent = re.findall(r'"connected to parent".*? parent=(\w+)', "\n".join(cluster.read_log(cluster.brokers[0])))[-1]
    cluster.kill_nodes(*(member for member in cluster.members if member["name"] == parent))
    time.sleep(3)
    output = reader.communicate("", timeout=60)[0].strip()
    check_condition(output == "old", f"the handle of user 5002 failed: {output}")
exit_with_result("the handle survived")
