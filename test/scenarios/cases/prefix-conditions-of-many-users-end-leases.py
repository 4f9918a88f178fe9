"""One commit with prefix conditions from each of 25 users delays another user by about 2 s at most, and ends no lease.

The conditions visit values of 2 KiB. With --control the values are empty. One member suffices, and needs fewer cores.
"""

import subprocess
import sys

from launcher import Cluster, require_success
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result

# Twice the backlog that docs/operation-costs.md allows.
MAX_READ_SECONDS = 4

with Cluster("--members", "1", "--brokers", "2") as cluster:
    program = build_go_program(cluster.scratch_directory)
    require_success(cluster.run_admin("grant", "1002", "job/2/"))
    for user in range(2001, 2026):
        require_success(cluster.run_admin("grant", str(user), "job/1/"))
    endpoints = ",".join(broker["endpoint"] for broker in cluster.brokers)
    value_bytes = "0" if "--control" in sys.argv else "2048"
    result = subprocess.check_output([program, endpoints, value_bytes], text=True, timeout=120).strip()
    check_condition(float(result.split()[0]) < MAX_READ_SECONDS and result.endswith("lasted"), result)
exit_with_result(result)
