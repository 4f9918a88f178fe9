"""Tells a missed SIGTERM from a late one, in the job of group-change-misses-sigterm.py.

Each of 4 ranks has a process that needs 1.5 s of the 3 s grace period for its checkpoint, and is starting 150
workers with setsid(1) when the launcher gets SIGTERM. Everything runs on one CPU, beside 12 busy processes that are
not part of the job.

A worker that sleeps without a pending SIGTERM when the first checkpoint is complete was missed. If a checkpoint is
incomplete although no worker was missed, the signal was late. With --control, the ranks start no workers.
"""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

DURATION_SECONDS = 25
GRACE_SECONDS = 3
RANK_COUNT = 4
BUSY_PROCESS_COUNT = 12
WORKER_COUNT = 0 if "--control" in sys.argv else 150
WORKER_COMMAND_LINE = b"sleep\x00300\x00"
CHECKPOINT_SCRIPT = "trap 'echo signaled; sleep 1.5; echo saved; exit' TERM; sleep 200 & sleep 0.2; echo ready; wait"
RANK_SCRIPT = f"({CHECKPOINT_SCRIPT}) & sleep 0.5; for index in $(seq {WORKER_COUNT}); do setsid sleep 300 & done; wait"


def count_missed_workers() -> int:
    missed_count = 0
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (directory / "cmdline").read_bytes() == WORKER_COMMAND_LINE:
                status = dict(line.split(":\t", 1) for line in (directory / "status").read_text().splitlines())
                is_pending = int(status["ShdPnd"], 16) >> (signal.SIGTERM - 1) & 1
                missed_count += status["State"].startswith("S") and not is_pending
    return missed_count


with Cluster("--members", "1", "--brokers", "1") as cluster:
    pinning = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    for _ in range(BUSY_PROCESS_COUNT):
        cluster.start_process([*pinning, "sh", "-c", "while :; do :; done"], start_new_session=True)
    delays, missed_job_count, late_job_count = [], 0, 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        flags = ["-n", str(RANK_COUNT), "--pmix-helper=", f"--grace-period={GRACE_SECONDS}s"]
        argv = [*pinning, cluster.executable, "exec", *flags, "--", "sh", "-c", RANK_SCRIPT]
        launcher = cluster.start_process(
            argv, env=cluster.build_environment(0), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        for _ in range(RANK_COUNT):
            assert launcher.stdout.readline() == "ready\n"
        time.sleep(random.uniform(0.4, 0.8))
        start_time = time.monotonic()
        launcher.terminate()
        launcher.stdout.readline()
        delays.append(time.monotonic() - start_time)
        saved_count = int(any(line == "saved\n" for line in launcher.stdout))
        is_missed = count_missed_workers() > 0
        saved_count += launcher.stdout.read().count("saved")
        launcher.wait()
        missed_job_count += is_missed
        late_job_count += not is_missed and saved_count < RANK_COUNT
    summary = (
        f"of {len(delays)} jobs, {missed_job_count} had a worker that SIGTERM missed, "
        f"and {late_job_count} lost a checkpoint to a late SIGTERM; the handlers ran "
        f"{min(delays):.2f} to {max(delays):.2f} s into the grace period of {GRACE_SECONDS} s"
    )
    check_condition(missed_job_count + late_job_count == 0, summary)
exit_with_result(summary)
