"""A Go watch must deliver its first batch while one of its keys is rewritten every second. --control omits those
writes.
"""

import subprocess
import sys

from lib.programs import build_go_program
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "2", "--link-delay", "12ms") as cluster:
    argv = [build_go_program(cluster.scratch.name), *(broker["endpoint"] for broker in cluster.brokers), *sys.argv[1:]]
    result = subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=150)
    check_condition(result.returncode == 0, result.stdout.strip())
exit_with_result(result.stdout.strip())
