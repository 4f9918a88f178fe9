"""A broker pause of 5 s must only delay a job, however many commits other jobs made since the launcher's last one.

Another job turns over the deduplication window, which 2,097,152 small commits do, or 52 s at the brief's peak.
The script uses a few commits with many sums instead, which is faster. --control leaves those commits out.
"""

import os
import signal
import sys
import time
from pathlib import Path

from lib.scenario import Cluster, abort_scenario, check_condition, exit_with_result, wait_for_exit, wait_until

COMMIT_COUNT = 0 if "--control" in sys.argv else 200
PAUSE_SECONDS = 5
RANK_SCRIPT = 'touch "$0/started$PMI_RANK"; while [ ! -e "$0/exit" ]; do sleep 0.1; done'

with Cluster("--brokers", "2") as cluster:
    directory = Path(cluster.scratch.name)
    launchers = [
        cluster.start_client(
            index,
            "exec",
            "-n",
            "2",
            "--prefix",
            "job/1/",
            "--node-index",
            str(index),
            "--ranks-per-node",
            "1",
            "--pmix-helper=",
            "--",
            "sh",
            "-c",
            RANK_SCRIPT,
            str(directory),
        )
        for index in range(2)
    ]
    if not wait_until(lambda: len(list(directory.glob("started*"))) == 2, 20):
        abort_scenario("the ranks did not start")
    for _ in range(COMMIT_COUNT):
        cluster.require_success(1, "txn", input_text="add job/2/count 1000000\n" * 100_000)
    os.kill(cluster.brokers[0]["pid"], signal.SIGSTOP)
    try:
        (directory / "exit").touch()
        time.sleep(PAUSE_SECONDS)
    finally:
        os.kill(cluster.brokers[0]["pid"], signal.SIGCONT)
    for index, launcher in enumerate(launchers):
        status = wait_for_exit(launcher, 40)
        check_condition(
            status == 0,
            f"launcher {index} has exit status {status}: {launcher.stderr.read().strip() if status else ''}",
        )
exit_with_result("the pause only delayed the job")
