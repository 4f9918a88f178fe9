"""Calls of one session that overlap, with the same barrier name and rank, get the same outcome (docs/c.md).

Rank 0's signal handler calls the barrier in which it has interrupted the main thread. With --control a thread does.
"""

import signal
import sys
import threading
import time

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result

outcomes = []


def call_barrier(*_: object) -> None:
    try:
        outcomes.append(session.barrier("job/1/step", 0, 2, timeout=4))
    except rootcast.Error as error:
        outcomes.append(error)


def run_rank_1() -> None:
    time.sleep(1)
    cluster.require_success(0, "barrier", "job/1/step", "--rank=1", "--size=2")


with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    threads = [threading.Thread(target=run_rank_1)]
    if "--control" in sys.argv:
        threads.append(threading.Timer(0.5, call_barrier))
    else:
        signal.signal(signal.SIGALRM, call_barrier)
        signal.setitimer(signal.ITIMER_REAL, 0.5)
    for thread in threads:
        thread.start()
    token = session.barrier("job/1/step", 0, 2, timeout=10)
    for thread in threads:
        thread.join()
    check_condition(outcomes == [token], f"the round was released at {token}, and the second call got {outcomes}")
exit_with_result("both calls got the round's token")
