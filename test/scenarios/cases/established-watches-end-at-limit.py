"""A user's 20,000 established watches continue when another user opens 8,000 on the same leaf. Only new watches may be
refused.

With --control the other user opens 100.
"""

import subprocess
import sys

from launcher import Cluster, require_success
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    program = build_go_program(cluster.scratch_directory)
    for user, prefix in (("1001", "job/1/"), ("1002", "job/2/")):
        require_success(cluster.run_admin("grant", user, prefix))
    argv = [program, cluster.brokers[0]["endpoint"], "100" if "--control" in sys.argv else "8000"]
    result = subprocess.check_output(argv, text=True, timeout=120).strip()
    check_condition(result.startswith("0 of"), result)
exit_with_result(result)
