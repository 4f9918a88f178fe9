"""SIGTERM to `lease run` must reach all descendants of its program.

The program starts a worker every 5 ms, and every process dies at SIGTERM. With --control it has stopped
starting workers when the signal arrives.
"""

import signal
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result, wait_for_exit

ATTEMPT_COUNT = 10
WORKER_COUNT = 5 if "--control" in sys.argv else 1000
PROGRAM = f"""
import subprocess, time
print("started", flush=True)
workers = [(subprocess.Popen(["sleep", "600"]), time.sleep(0.005)) for _ in range({WORKER_COUNT})]
time.sleep(600)"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    stuck_count = 0
    for _ in range(ATTEMPT_COUNT):
        holder = cluster.start_client(0, "lease", "run", "--", sys.executable, "-c", PROGRAM)
        assert holder.stdout.readline() == "started\n"
        time.sleep(0.3)
        holder.terminate()
        if wait_for_exit(holder, 3) is None:
            stuck_count += 1
            holder.send_signal(signal.SIGINT)
            holder.wait()
    check_condition(
        stuck_count == 0,
        f"in {stuck_count} of {ATTEMPT_COUNT} runs a worker got no SIGTERM, so lease run kept the lease",
    )
exit_with_result(f"all {ATTEMPT_COUNT} runs ended at SIGTERM")
