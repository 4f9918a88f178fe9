"""Every worker gets SIGTERM, also beside a process with a handler whose RLIMIT_RTTIME cannot hold a mark.

The job has a real RLIMIT_RTTIME. Each of 4 ranks has one child with a handler, and is starting 200 workers when the
launcher gets SIGTERM. A missed worker makes the job last for its grace period. With --control, the job has no such
limit.
"""

import subprocess
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result, wait_for_exit

JOB_COUNT, RANK_COUNT, GRACE_SECONDS = 5, 4, 6
RANK_SCRIPT = (
    "(trap exit TERM; sleep 300 & wait) & sleep 0.2; echo ready; for index in $(seq 200); do sleep 300 & done; wait"
)
LIMIT = [] if "--control" in sys.argv else ["prlimit", "--rttime=200000"]

with Cluster("--members", "1", "--brokers", "1") as cluster:
    argv = [
        *LIMIT,
        cluster.executable,
        "exec",
        "-n",
        str(RANK_COUNT),
        "--pmix-helper=",
        f"--grace-period={GRACE_SECONDS}s",
        "--",
        "sh",
        "-c",
        RANK_SCRIPT,
    ]
    missed_job_count = 0
    for _ in range(JOB_COUNT):
        launcher = cluster.start_process(
            argv, env=cluster.build_environment(0), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        for _ in range(RANK_COUNT):
            assert launcher.stdout.readline() == "ready\n"
        time.sleep(0.01)
        launcher.terminate()
        missed_job_count += wait_for_exit(launcher, GRACE_SECONDS - 1) is None
        launcher.wait()
    check_condition(not missed_job_count, f"{missed_job_count} of {JOB_COUNT} jobs had a worker that SIGTERM missed")
exit_with_result("every job ended promptly")
