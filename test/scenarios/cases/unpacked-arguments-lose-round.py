"""A barrier that is repeated after a signal handler's exception skips no round, also if it is called with **options.

The handler raises at the first point at which CPython runs it in the caller's frame. With --control, the call passes a
keyword, which needs CPython 3.11.
"""

import _thread
import signal
import sys
from types import FrameType

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result

OPTIONS, IS_CONTROL = {"timeout": 30}, "--control" in sys.argv


class Interrupter:
    # A del statement sets the signal, without the check that follows a call.
    __delitem__ = staticmethod(_thread.interrupt_main)
    is_armed = True

    def handle_signal(self, _: int, frame: FrameType) -> None:
        if self.is_armed and frame.f_code is pass_barrier.__code__:
            self.is_armed = False
            raise KeyboardInterrupt
        if self.is_armed:
            del self[signal.SIGUSR1]


def pass_barrier() -> object:
    del interrupter[signal.SIGUSR1]
    token = session.barrier("job/1/a", 0, 1, timeout=30) if IS_CONTROL else session.barrier("job/1/a", 0, 1, **OPTIONS)
    interrupter.is_armed = False
    return token


with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    session, interrupter = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session(), Interrupter()
    signal.signal(signal.SIGUSR1, interrupter.handle_signal)
    try:
        pass_barrier()
    except KeyboardInterrupt:
        released = session.token
        check_condition(pass_barrier() == released, "the repeated call skipped a round")
exit_with_result("no round was skipped")
