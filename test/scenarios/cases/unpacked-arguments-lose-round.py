"""From CPython 3.11, a barrier that is repeated after a signal handler's exception skips no round (docs/python.md).

The call passes its timeout as **options. With --control, it passes a keyword.
"""

import random
import signal
import sys
import time

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result, start_thread

NAME, OPTIONS, IS_CONTROL = "job/1/step", {"timeout": 30}, "--control" in sys.argv
is_armed, peer_tokens = False, []


def raise_interrupt(*_: object) -> None:
    global is_armed
    if is_armed:
        is_armed = False
        raise KeyboardInterrupt


def pass_barrier() -> object:
    global is_armed
    while True:
        try:
            is_armed = True
            signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.004))
            token = session.barrier(NAME, 0, 2, timeout=30) if IS_CONTROL else session.barrier(NAME, 0, 2, **OPTIONS)
            is_armed = False
            return token
        except KeyboardInterrupt:
            pass


def run_peer() -> None:
    peer = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    while True:
        peer_tokens.append(peer.barrier(NAME, 1, 2))


with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    signal.signal(signal.SIGALRM, raise_interrupt)
    start_thread(run_peer)
    tokens, deadline = [], time.monotonic() + 40
    while time.monotonic() < deadline and len(peer_tokens) <= len(tokens):
        tokens.append(pass_barrier())
    time.sleep(1)
    check_condition(tokens == peer_tokens, f"rank 0 skipped a round: it has {len(tokens)} of {len(peer_tokens)} tokens")
exit_with_result(f"both ranks have the tokens of {len(tokens)} rounds")
