"""A user's renewed pin survives another user's pins of large overwritten values, far below the member's memory limit.

With --control the other user makes the same writes, and holds only 8 snapshot handles.
"""

import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program, start_program
from lib.scenario import MEBIBYTE, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

HANDLE_COUNT = 8 if "--control" in sys.argv else 300

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    cluster.restart_nodes(cluster.members[0], flags=["--memory-limit", "8GiB"])
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001, "--quota", "16MiB")
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    reader = start_program(cluster, program, 5002, 1, "read")
    assert reader.stdout.readline() == "ready\n"
    writer = start_program(cluster, program, 5001, 0, "write", HANDLE_COUNT)
    print("user 5001:", writer.stdout.readline().strip())  # A fix may refuse its pins.
    time.sleep(2)
    output = reader.communicate(timeout=60)[0].strip()
    with open(f"/proc/{cluster.members[0]['pid']}/status") as status:
        peak_bytes = next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))
    check_condition(
        output == "old",
        f"user 5002 read through its open snapshot handle and got: {output}. "
        f"The member's peak was {peak_bytes // MEBIBYTE} of 8192 MiB",
    )
exit_with_result("the other user's pin survived")
