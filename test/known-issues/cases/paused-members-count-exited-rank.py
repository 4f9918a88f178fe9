"""A rank that exits while all members are paused must not release its peer.

With --control it exits before the pause.
"""

import os
import signal
import subprocess
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result

BROKER_COUNT, BARRIER_COUNT = 6, 18


def start_rank(cluster: Cluster, index: int, rank: int, timeout: str) -> subprocess.Popen[str]:
    broker_index = (index + rank * (1 + index // BROKER_COUNT)) % BROKER_COUNT
    return cluster.start_client(
        broker_index, "barrier", f"job/1/{index}", "--rank", str(rank), "--size", "2", "--timeout", timeout
    )


def kill_ranks(ranks: list[subprocess.Popen[str]]) -> None:
    for process in ranks:
        process.kill()
        process.wait()
    time.sleep(2)


with Cluster("--brokers", str(BROKER_COUNT), "--fanout", "2") as cluster:
    first_ranks = [start_rank(cluster, index, 0, "100s") for index in range(BARRIER_COUNT)]
    time.sleep(1.5)
    if "--control" in sys.argv:
        kill_ranks(first_ranks)
    for member in cluster.members:
        os.kill(member["pid"], signal.SIGSTOP)
    time.sleep(0.5)
    kill_ranks(first_ranks)
    peers = [start_rank(cluster, index, 1, "16s") for index in range(BARRIER_COUNT)]
    time.sleep(11)
    for member in cluster.members:
        os.kill(member["pid"], signal.SIGCONT)
    released_count = sum(peer.wait() == 0 for peer in peers)
    check_condition(
        released_count == 0, f"rank 1 passed {released_count} of {BARRIER_COUNT} barriers 13 s after rank 0 had exited"
    )
exit_with_result("no exited rank counted")
