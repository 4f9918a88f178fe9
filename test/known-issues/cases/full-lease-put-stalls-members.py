"""1,000 one-key puts that are refused because their lease is full must not stall other clients, or the replay of the
log.

The trigger is that another job's leased keys were deleted by prefix just before. --control leaves that deletion out.
"""

import subprocess
import sys
import time

from lib.programs import build_go_program
from lib.scenario import Cluster, check_condition, exit_with_result, wait_until

MAX_STALL_SECONDS = 4


with Cluster("--brokers", "2") as cluster:
    argv = [build_go_program(cluster.scratch.name), *(broker["endpoint"] for broker in cluster.brokers), *sys.argv[1:]]
    latency_text, refused_count = subprocess.run(
        argv, stdout=subprocess.PIPE, text=True, timeout=120, check=True
    ).stdout.split()
    stall_message = (
        f"another client's put took {latency_text} s while {refused_count} puts were refused with ErrTooLarge"
    )
    check_condition(float(latency_text) < MAX_STALL_SECONDS, stall_message)

    cluster.kill_nodes(*cluster.members)
    time.sleep(1)
    cluster.start_nodes(*cluster.members)
    start_time = time.monotonic()
    wait_until(lambda: cluster.run_client(1, "put", "job/3/key", "x", timeout="2s")[0] == 0, 100)
    restart_seconds = time.monotonic() - start_time
    restart_message = f"the first put after a restart of the members succeeded after {restart_seconds:.1f} s"
    check_condition(restart_seconds < 2 * MAX_STALL_SECONDS, restart_message)
exit_with_result(f"{stall_message}; {restart_message}")
