"""A commit of nested prefix deletions and range deletions ends no lease of another user, which renews it in time.

With --control the deleted prefixes have the same sizes, but share no path with the scanned keys.
"""

import subprocess
import sys

from launcher import Cluster, require_success
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "3", "--brokers", "2") as cluster:
    program = build_go_program(cluster.scratch_directory)
    for user, prefix in (("1001", "job/1/"), ("1002", "job/2/")):
        require_success(cluster.run_admin("grant", user, prefix))
    endpoints = ",".join(broker["endpoint"] for broker in cluster.brokers)
    shape = "flat" if "--control" in sys.argv else "nested"
    result = subprocess.check_output([program, endpoints, shape], text=True, timeout=120).strip()
    check_condition(result.startswith("0 of"), result)
    cluster.kill_nodes(*cluster.members)
exit_with_result(result)
