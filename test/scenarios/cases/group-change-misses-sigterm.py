"""A process that changes its process group as the job is preempted must get SIGTERM.

Each of 4 ranks starts a process with a SIGTERM handler, and then at most 150 workers with setsid(1).
The launcher gets SIGTERM meanwhile.
With --control, env(1) starts them, so they keep their group. With --timeout, timeout(1) does.
"""

import random
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

DURATION_SECONDS = 40
GRACE_SECONDS = 3
WRAPPER = "env" if "--control" in sys.argv else "timeout 30" if "--timeout" in sys.argv else "setsid"
HANDLER_SCRIPT = "timeout --foreground 30 sleep 30 & sleep 0.1"
RANK_SCRIPT = f"{HANDLER_SCRIPT}; echo; for index in $(seq 150); do {WRAPPER} sleep 30 & done; wait"

with Cluster("--members", "1", "--brokers", "1") as cluster:
    failed_count = job_count = 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        launcher = cluster.start_client(
            0, "exec", "-n", "4", "--pmix-helper=", f"--grace-period={GRACE_SECONDS}s", "--", "sh", "-c", RANK_SCRIPT
        )
        launcher.stdout.readline()
        time.sleep(random.uniform(0.01, 0.04))
        start_time = time.monotonic()
        launcher.terminate()
        launcher.communicate()
        failed_count += time.monotonic() - start_time >= GRACE_SECONDS
        job_count += 1
    check_condition(failed_count == 0, f"{failed_count} of {job_count} jobs had a worker that ran until SIGKILL")
exit_with_result(f"SIGTERM ended every worker of {job_count} jobs")
