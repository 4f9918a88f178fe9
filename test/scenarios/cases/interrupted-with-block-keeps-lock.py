"""A signal handler's exception at the entry or the exit of `with session.lock(...)` leaves no key.

With --control, the handler raises only within the block.
"""

import random
import signal
import sys
import time
from types import FrameType

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result


def run_block() -> None:
    for _ in range(1000):
        pass


def raise_interrupt(_: int, frame: FrameType) -> None:
    global interrupt_count
    if frame.f_code.co_name in FUNCTION_NAMES:
        signal.setitimer(signal.ITIMER_REAL, 0)
        interrupt_count += 1
        raise KeyboardInterrupt


FUNCTION_NAMES = {"run_block"} if "--control" in sys.argv else {"__enter__", "__exit__", "unlock"}
interrupt_count = 0

with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    cluster.require_success(0, "put", "--sequential", "job/1/started/", "")
    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    lease = session.grant_lease(60)
    signal.signal(signal.SIGALRM, raise_interrupt)
    is_released, deadline = True, time.monotonic() + 20
    while is_released and interrupt_count < 50 and time.monotonic() < deadline:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.00005, 0.0002), 0.00005)
        try:
            with session.lock("job/1/lock", lease):
                run_block()
            signal.setitimer(signal.ITIMER_REAL, 0)
        except KeyboardInterrupt:
            is_released = wait_until(lambda: session.count("job/1/lock/", rootcast.LATEST) == 0, 3)
    check_condition(is_released, f"the lock stayed held after interrupt {interrupt_count}")
exit_with_result(f"the lock was released after {interrupt_count} interrupts")
