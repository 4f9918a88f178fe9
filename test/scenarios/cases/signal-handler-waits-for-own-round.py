"""A Python signal handler that resumes the fence or allgather which it has interrupted gets the round's outcome.

With --control, the interrupted call is a barrier.
"""

import signal
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result


def check_nested_call(kind: str, call: Callable[..., object], resume: Callable[..., object]) -> None:
    errors = []

    def resume_round(*_: object) -> None:
        executor.submit(call, 1, timeout=20)
        try:
            resume(0, timeout=3)
        except rootcast.Error as error:
            errors.append(error)

    signal.signal(signal.SIGALRM, resume_round)
    signal.setitimer(signal.ITIMER_REAL, 1)
    call(0, timeout=20)
    check_condition(not errors, f"the handler's call timed out in the {kind}: {errors}")


def call_barrier(rank: int, timeout: float) -> object:
    return sessions[rank].barrier("job/1/step", rank, 2, timeout=timeout)


def call_fence(rank: int, timeout: float) -> object:
    return sessions[rank].fence("job/1/step", rank, 2, [rootcast.Operation.put(f"job/1/{rank}", b"")], timeout=timeout)


def call_allgather(rank: int, timeout: float) -> object:
    return sessions[rank].allgather("job/1/step", rank, 2, b"value", timeout=timeout)


with Cluster("--members", "1", "--brokers", "1") as cluster, ThreadPoolExecutor() as executor:
    rootcast = import_client_package(cluster.scratch_directory)
    client = rootcast.Client(cluster.brokers[0]["endpoint"])
    sessions = client.new_session(), client.new_session()
    if "--control" in sys.argv:
        check_nested_call("barrier", call_barrier, call_barrier)
    else:
        check_nested_call("fence", call_fence, call_barrier)
        check_nested_call("allgather", call_allgather, call_allgather)
exit_with_result("the handler got the round's outcome")
