"""A Go client with two endpoints must leave a paused broker, also if each call has a deadline of 250 ms. --control uses
600 ms.
"""

import subprocess
import sys

from lib.programs import build_go_program
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "2") as cluster:
    timeout = "600ms" if "--control" in sys.argv else "250ms"
    endpoints = [broker["endpoint"] for broker in cluster.brokers]
    argv = [build_go_program(cluster.scratch.name), timeout, str(cluster.brokers[0]["pid"]), *endpoints]
    output = subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True, timeout=90).stdout.strip()
    check_condition(int(output.split()[0]) >= 10, output)
exit_with_result(output)
