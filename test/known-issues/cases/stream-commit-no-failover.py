"""StreamCommit must leave a paused broker after 1.2 to 1.6 s if the client has another endpoint.

--control uses Commit.
"""

import subprocess
import sys

from lib.programs import build_go_program
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "2") as cluster:
    method = "Commit" if "--control" in sys.argv else "StreamCommit"
    endpoints = [broker["endpoint"] for broker in cluster.brokers]
    argv = [build_go_program(cluster.scratch.name), method, str(cluster.brokers[0]["pid"]), *endpoints]
    for line in subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True, timeout=90).stdout.splitlines():
        print(line)
        check_condition(line.endswith("error <nil>") and float(line.split()[0]) < 5, line)
exit_with_result(f"{method} failed over to the second broker")
