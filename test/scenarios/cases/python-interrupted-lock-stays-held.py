"""A Python lock call that a signal handler's exception ends leaves the queue, or stops the lease's renewals."""

import random
import signal
import sys
import tempfile
import time
from types import FrameType

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result

CALL_COUNT = 100


class AlarmError(Exception):
    pass


def raise_in_client_call(_: int, frame: FrameType) -> None:
    """Raise like the handler of SIGINT, but only in the client's own code, where the caller cannot have the Lock."""
    if frame.f_globals["__name__"].startswith("rootcast"):
        raise AlarmError


with tempfile.TemporaryDirectory() as directory, Cluster("--members", "3", "--brokers", "1") as cluster:
    rootcast = import_client_package(directory)
    assert wait_until(lambda: cluster.run_client(0, "put", "--sequential", "ready/", "")[0] == 0, 15)
    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    signal.signal(signal.SIGALRM, raise_in_client_call)
    lease = session.grant_lease(2)
    start_time = time.monotonic()
    session.lock("locks/first", lease).unlock()
    call_seconds = (time.monotonic() - start_time) / 2
    interrupted_leases = {}
    for index in range(CALL_COUNT):
        name, lease = f"locks/{index}", session.grant_lease(2)
        try:
            if "--control" not in sys.argv:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(0.1, 1) * call_seconds)
            lock = session.lock(name, lease)
            signal.setitimer(signal.ITIMER_REAL, 0)
            lock.unlock()
        except AlarmError:
            interrupted_leases[name] = lease
    time.sleep(6)
    held_names = [name for name in interrupted_leases if session.count(name + "/", rootcast.LATEST)]
    if not check_condition(
        not held_names,
        f"{len(held_names)} of {len(interrupted_leases)} lock calls that raised still hold their locks after 3 TTLs",
    ):
        try:
            session.lock(held_names[0], interrupted_leases[held_names[0]], timeout=3)
        except rootcast.RetryableError as error:
            check_condition(False, f"the repeated call waits for its own key: {error}")
exit_with_result(f"none of {len(interrupted_leases)} interrupted calls kept its lock")
