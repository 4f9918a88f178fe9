"""Pipeline.Commit must leave a paused broker after 1.2 to 1.6 s if the client has another endpoint. --control uses
Session.Commit.
"""

import subprocess
import sys

from lib.programs import build_go_program
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "2") as cluster:
    method = "Session.Commit" if "--control" in sys.argv else "Pipeline.Commit"
    endpoints = [broker["endpoint"] for broker in cluster.brokers]
    argv = [build_go_program(cluster.scratch.name), method, str(cluster.brokers[0]["pid"]), *endpoints]
    output = subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True, timeout=90).stdout.strip()
    check_condition(int(output.split()[0]) >= 80, output)
exit_with_result(output)
