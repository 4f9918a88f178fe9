"""Eight commits with prefix conditions over values of 2 KiB end no lease of another user, and delay no restart.

With --control each value has one more byte, so it is not inline.
"""

import subprocess
import sys
import time

from launcher import Cluster, require_success, wait_until
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result

MAX_RESTART_SECONDS = 8

with Cluster("--members", "3", "--brokers", "2") as cluster:
    program = build_go_program(cluster.scratch_directory)
    require_success(cluster.run_admin("grant", "1002", "job/2/"))
    for user in range(2001, 2009):
        require_success(cluster.run_admin("grant", str(user), "job/1/"))
    endpoints = ",".join(broker["endpoint"] for broker in cluster.brokers)
    value_bytes = "2049" if "--control" in sys.argv else "2048"
    result = subprocess.check_output([program, endpoints, value_bytes], text=True, timeout=120).strip()
    check_condition(result.startswith("0 of"), result)

    start_time = time.monotonic()
    cluster.restart_nodes(*cluster.members)
    assert wait_until(lambda: cluster.run_client(0, "put", "job/2/key", "value", timeout="1s")[0] == 0, 90)
    restart_seconds = time.monotonic() - start_time
    restart_result = f"the restart took {restart_seconds:.1f} s"
    check_condition(restart_seconds < MAX_RESTART_SECONDS, restart_result)
    cluster.kill_nodes(*cluster.members)
exit_with_result(f"{result}, and {restart_result}")
