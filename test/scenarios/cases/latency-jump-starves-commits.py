"""No commit of a light load fails when the members' replies begin to take 800 ms.

With --control they take 100 ms, and otherwise with --long 1.5 s.
"""

import subprocess
import sys
import time

from launcher import Cluster
from lib.programs import build_go_program
from lib.proxy import DelayingProxy
from lib.scenario import check_condition, exit_with_result

with Cluster("--brokers", "1") as cluster:
    program = build_go_program(cluster.scratch_directory)
    proxies = [DelayingProxy(member, is_to_target=False) for member in cluster.members]
    cluster.restart_nodes(*cluster.brokers, flags=[proxy.flag for proxy in proxies])
    cluster.require_success(0, "put", "ready", "1")
    load = cluster.start_process([program, cluster.brokers[0]["endpoint"]], stdout=subprocess.PIPE, text=True)
    time.sleep(3)
    for proxy in proxies:
        proxy.delay_seconds = 0.1 if "--control" in sys.argv else 1.5 if "--long" in sys.argv else 0.8
    result = load.communicate(timeout=60)[0].strip()
    check_condition(result.startswith("0 of"), result)
exit_with_result(result)
