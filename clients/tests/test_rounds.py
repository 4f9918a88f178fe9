"""No signal or cancellation loses a round's outcome or a lock. .ci/clients also runs this on the oldest CPython."""

import _thread
import asyncio
import contextlib
import itertools
import signal
import sys
import threading
from collections.abc import Awaitable, Iterator
from concurrent.futures import Executor, Future
from types import FrameType
from typing import Any

import pytest

import rootcast
import rootcast.asyncio
from cluster import Cluster, wait_until
from rootcast import LATEST, BarrierAbortedError, Operation, Session

KINDS = ["barrier", "fence", "allgather"]
RESUME_TIMEOUT = 20


class HandlerError(Exception):
    pass


class SignalStepper:
    """Runs a signal handler at each point at which CPython checks for signals, and raises at the one with step_index.

    With first_function, the steps count from the start of the function of that name.
    """

    # A del statement sets the signal again, without the check that follows a call.
    __delitem__ = staticmethod(_thread.interrupt_main)

    def __init__(self, step_index: int, first_function: str | None = None) -> None:
        self.remaining_count = step_index
        self.first_function = first_function
        self.is_armed = True
        self.has_raised = False

    def handle_signal(self, _: int, frame: FrameType | None) -> None:
        if not self.is_armed or frame is None:
            return
        if frame.f_code.co_name == self.first_function:
            self.first_function = None
        is_in_test = frame.f_globals["__name__"] in (__name__, "contextlib")
        if self.first_function is None and not is_in_test:
            self.remaining_count -= 1
        if self.remaining_count < 0:
            self.has_raised = True
            raise HandlerError
        del self[signal.SIGUSR1]


@contextlib.contextmanager
def raise_at_step(step_index: int, first_function: str | None = None) -> Iterator[SignalStepper]:
    stepper = SignalStepper(step_index, first_function)
    previous_handler = signal.signal(signal.SIGUSR1, stepper.handle_signal)
    del stepper[signal.SIGUSR1]
    try:
        yield stepper
    except HandlerError:
        pass
    finally:
        stepper.is_armed = False
        signal.signal(signal.SIGUSR1, previous_handler)


def join_round(session: Any, kind: str, name: str | bytes, rank: int) -> Any:
    """Make the call of either kind of session for rank of 2."""
    if kind == "allgather":
        return session.allgather(name, rank, 2, b"%d" % rank, timeout=RESUME_TIMEOUT)
    if kind == "fence":
        return session.fence(name, rank, 2, [Operation.put(name, b"")], timeout=RESUME_TIMEOUT)
    return session.barrier(name, rank, 2, timeout=RESUME_TIMEOUT)


@pytest.fixture
def peer(cluster: Cluster) -> Session:
    """A session on the same broker, so that no round waits for a delayed announcement."""
    return cluster.new_session(0)


@pytest.mark.parametrize("kind", KINDS)
def test_signal_loses_no_release(session: Session, peer: Session, key: str, executor: Executor, kind: str) -> None:
    for step_index in itertools.count():
        peer_call = executor.submit(join_round, peer, kind, key, 1)
        with raise_at_step(step_index) as stepper:
            result = join_round(session, kind, key, 0)
        if stepper.has_raised:
            # Neither the thread nor the type of the name identifies the round.
            result = executor.submit(join_round, session, kind, key.encode(), 0).result()
        assert result == peer_call.result()
        if not stepper.has_raised:
            break
    assert step_index > 5
    with pytest.raises(BarrierAbortedError, match="timed out"):
        session.barrier(key, 0, 2, timeout=0.5)


@pytest.mark.parametrize("kind", KINDS)
def test_signal_loses_no_abort(
    session: Session, peer: Session, prefix: str, key: str, executor: Executor, kind: str
) -> None:
    def delete_repeatedly(should_stop: threading.Event) -> None:
        while not should_stop.wait(0.01):
            peer.delete_prefix(prefix)

    for step_index in itertools.count():
        should_stop = threading.Event()
        deletions = executor.submit(delete_repeatedly, should_stop)
        try:
            with contextlib.suppress(BarrierAbortedError), raise_at_step(step_index, "build_error") as stepper:
                join_round(session, kind, key, 0)
        finally:
            should_stop.set()
        deletions.result()
        if not stepper.has_raised:
            break
        with pytest.raises(BarrierAbortedError, match="was deleted"):
            join_round(session, kind, key, 0)
    assert step_index > 2


def test_signal_leaves_no_lock(session: Session, prefix: str) -> None:
    with session.grant_lease(60) as lease:
        for step_index in itertools.count():
            with raise_at_step(step_index) as stepper:
                session.lock(prefix, lease)
            assert session.count(prefix, LATEST) == (not stepper.has_raised)
            if not stepper.has_raised:
                break
        assert step_index > 5


@pytest.mark.skipif(sys.version_info < (3, 11), reason="CPython 3.10 checks for signals after each call")
def test_no_handler_runs_between_return_and_caller(session: Session, key: str) -> None:
    frame_names: list[str] = []

    class Recorder(SignalStepper):
        def handle_signal(self, number: int, frame: FrameType | None) -> None:
            if self.is_armed and frame:
                frame_names.append(frame.f_code.co_name)
                del self[signal.SIGUSR1]

    recorder = Recorder(0)
    previous_handler = signal.signal(signal.SIGUSR1, recorder.handle_signal)
    del recorder[signal.SIGUSR1]
    session.barrier(key, 0, 1)
    recorder.is_armed = False
    signal.signal(signal.SIGUSR1, previous_handler)
    assert frame_names[-1] == "wait_for_result"


def test_overlapping_calls_count_once(session: Session, peer: Session, key: str, executor: Executor) -> None:
    first_call, late_call, other_call = (session._open_allgather(key, 0, 2, b"0", RESUME_TIMEOUT) for _ in range(3))
    waits = [executor.submit(call.wait_for_result) for call in (first_call, other_call)]
    expected = join_round(peer, "allgather", key, 1)
    assert [wait.result().result for wait in waits] == [expected] * 2
    # A call whose thread starts late still belongs to the round that was current when it was made.
    assert late_call.wait_for_result().result == expected
    with pytest.raises(BarrierAbortedError) as failure:
        peer.allgather(key, 1, 2, b"", timeout=1)
    assert failure.value.missing_ranks == [0]


async def start_task(awaitable: Awaitable[object]) -> "asyncio.Future[Any]":
    task = asyncio.ensure_future(awaitable)
    await asyncio.sleep(0)
    return task


@pytest.mark.parametrize("kind", KINDS)
def test_cancellation_loses_no_release(
    cluster: Cluster, peer: Session, key: str, executor: Executor, kind: str
) -> None:
    async def run_steps() -> None:
        async with await rootcast.asyncio.connect(cluster.endpoints[0]) as client:
            session = client.new_session()
            # Each is a number of iterations of the event loop. The round completes at a step, or else concurrently.
            for cancel_step, release_step, retry_delay in itertools.product(range(4), [0, 1, None], range(4)):
                task = await start_task(join_round(session, kind, key, 0))
                is_released_first = release_step is not None and release_step <= cancel_step
                peer_call = None
                for step in range(cancel_step + 1):
                    if step == release_step:
                        (peer_call := executor.submit(join_round, peer, kind, key, 1)).result()
                    if step < cancel_step:
                        await asyncio.sleep(0)
                is_canceled = task.cancel()
                if not is_released_first:
                    peer_call = executor.submit(join_round, peer, kind, key, 1)
                for _ in range(retry_delay):
                    await asyncio.sleep(0)
                result = await join_round(session, kind, key, 0) if is_canceled else task.result()
                assert peer_call
                assert result == peer_call.result()
                await asyncio.wait([task])

    asyncio.run(run_steps())


@pytest.mark.parametrize("kind", KINDS)
def test_cancellation_loses_no_abort(cluster: Cluster, peer: Session, prefix: str, key: str, kind: str) -> None:
    async def run_test() -> None:
        async with await rootcast.asyncio.connect(cluster.endpoints[0]) as client:
            session = client.new_session()
            task = await start_task(join_round(session, kind, key, 0))

            def has_call_ended() -> bool:
                peer.delete_prefix(prefix)
                frames = sys._current_frames()
                workers = [thread.ident or 0 for thread in threading.enumerate() if thread.name == "rootcast"]
                return all(frames[ident].f_code.co_name == "_run_calls" for ident in workers if ident in frames)

            # These waits stop the event loop. The token shows that the call has started.
            wait_until(lambda: peer.delete_prefix(prefix) and session.token.version > 0)
            wait_until(has_call_ended)
            task.cancel()
            await asyncio.wait([task])
            assert task.cancelled()
            with pytest.raises(BarrierAbortedError, match="was deleted"):
                await join_round(session, kind, key, 0)

    peer.put(key, b"")
    asyncio.run(run_test())


@pytest.mark.parametrize("is_completed_by_handler", [True, False])
@pytest.mark.parametrize("kind", KINDS)
def test_handler_resumes_interrupted_call(
    cluster: Cluster,
    session: Session,
    peer: Session,
    prefix: str,
    executor: Executor,
    kind: str,
    is_completed_by_handler: bool,
) -> None:
    """The handler first runs while the broker is paused, and so before any reply, and then during the arrival."""
    name, counter = prefix + "round", prefix + "counter"
    handler_results: list[Any] = []
    peer_calls: list[Future[Any]] = []

    def resume_round(_: int, frame: FrameType | None) -> None:
        if frame is None or frame.f_code.co_name != "wait_for_result":
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            return
        pause.close()
        if not is_completed_by_handler:
            with pytest.raises((BarrierAbortedError, rootcast.RetryableError)):
                session.allgather(name, 0, 2, b"0", timeout=0.3) if kind == "allgather" else session.barrier(
                    name, 0, 2, timeout=0.3
                )
        peer_calls.append(executor.submit(join_round, peer, kind, name, 1))
        if is_completed_by_handler:
            handler_results.append(join_round(session, "barrier" if kind == "fence" else kind, name, 0))

    previous_handler = signal.signal(signal.SIGALRM, resume_round)
    try:
        for round_count, is_paused in enumerate([True, False], 1):
            session.count(prefix, LATEST)  # The call then has a connection.
            with contextlib.ExitStack() as pause:
                if is_paused:
                    pause.enter_context(cluster.pause_broker(0))
                signal.setitimer(signal.ITIMER_REAL, 0.3)
                if kind == "fence":
                    result = session.fence(name, 0, 2, [Operation.add(counter, 1)], timeout=RESUME_TIMEOUT)
                    assert session.get(counter, rootcast.Freshness.exactly(result)).value == b"%d" % round_count
                else:
                    result = join_round(session, kind, name, 0)
            assert result == peer_calls.pop().result()
            assert not is_completed_by_handler or result == handler_results.pop()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
    # The rank does not count in the next round.
    with pytest.raises((BarrierAbortedError, rootcast.RetryableError)):
        peer.allgather(name, 1, 2, b"", timeout=0.3) if kind == "allgather" else peer.barrier(name, 1, 2, timeout=0.3)
    assert kind != "fence" or session.get(counter, LATEST).value == b"2"
