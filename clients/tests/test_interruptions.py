"""A call that a timeout or a signal handler ends keeps its progress for the next call."""

import contextlib
import inspect
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Executor
from types import FrameType

import pytest

import rootcast
from rootcast import Freshness, Operation, Session


class HandlerError(Exception):
    pass


@contextlib.contextmanager
def interrupt_result_conversion() -> Iterator[None]:
    """Raise where the handler of a pending signal does: after the native call, as its token is converted."""

    def check_call(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and any(value is rootcast.Token for value in frame.f_locals.values()):
            raise HandlerError

    sys.setprofile(check_call)
    try:
        with pytest.raises(HandlerError):
            yield
    finally:
        sys.setprofile(None)


def test_interrupted_watch_keeps_batch(session: Session, key: str) -> None:
    watch = session.watch(key)
    next(watch)
    session.put(key, b"value")
    with interrupt_result_conversion():
        next(watch)
    assert [entry.value for entry in watch.read_batch(10).entries] == [b"value"]
    with pytest.raises(rootcast.RetryableError):
        watch.read_batch(0.1)


def test_watch_returns_batch_directly_to_caller(session: Session, key: str) -> None:
    """A handler could raise in a frame between the caller and read_batch, which has then discarded the batch."""
    watch = session.watch(key)
    caller_frames: list[FrameType | None] = []

    def record_caller(frame: FrameType, event: str, _: object) -> None:
        if event == "return" and frame.f_code is rootcast.Watch.read_batch.__code__:
            caller_frames.append(frame.f_back)

    sys.setprofile(record_caller)
    try:
        next(iter(watch))
    finally:
        sys.setprofile(None)
    assert caller_frames == [inspect.currentframe()]


@pytest.mark.parametrize(("key_count", "value_bytes"), [(50_000, 200), (1, 16 << 20)])
def test_polled_watch_completes_batch(session: Session, prefix: str, key_count: int, value_bytes: int) -> None:
    token = session.delete_prefix(prefix)
    change_watch = session.watch_prefix(prefix, Freshness.exactly(token))
    expected: dict[bytes, bytes] = {}
    for node in range(5):
        values = {f"{prefix}{node}/{rank:05}".encode(): bytes([node]) * value_bytes for rank in range(key_count)}
        token, _ = session.commit(Operation.put(*item) for item in values.items())
        expected |= values
    session.get_values([prefix + "absent"])  # the broker then has every commit
    for watch in change_watch, session.watch_prefix(prefix):
        entries: list[rootcast.Entry] = []
        snapshot, deadline = None, time.monotonic() + 60
        while (snapshot is None or snapshot < token) and time.monotonic() < deadline:
            with contextlib.suppress(rootcast.RetryableError):
                batch = watch.read_batch(0.1)
                # Only the state must be as new as the session. Changes come from a member, which may lag.
                assert batch.snapshot >= token or watch is change_watch
                entries, snapshot = entries + batch.entries, batch.snapshot
                assert len(entries) % key_count == 0
        is_equal = [entry[:2] for entry in entries] == list(expected.items())
        assert is_equal
    session.delete_prefix(prefix)


@pytest.mark.parametrize("freshness", [rootcast.SESSION, rootcast.LATEST])
def test_resumed_first_batch_is_fresh(session: Session, peer: Session, prefix: str, freshness: Freshness) -> None:
    writer = peer if freshness == rootcast.LATEST else session
    expected = {f"{prefix}{index:06}".encode(): bytes(200) for index in range(250_000)}
    keys = list(expected)
    for start in range(0, len(keys), 50_000):
        writer.commit(Operation.put(key, expected[key]) for key in keys[start : start + 50_000])
    watch, batch = session.watch_prefix(prefix, freshness), None
    for index in range(600):
        del expected[keys[2 * index]]
        expected[keys[2 * index + 1]] = b"new" * 1000
        writer.commit([Operation.delete(keys[2 * index]), Operation.put(keys[2 * index + 1], b"new" * 1000)])
        with contextlib.suppress(rootcast.RetryableError):
            batch = watch.read_batch(0.1)
            break
    assert batch is not None
    is_equal = batch.is_reset and [entry[:2] for entry in batch.entries] == list(expected.items())
    assert is_equal
    writer.delete_prefix(prefix)


def test_concurrent_read_of_watch_is_refused(session: Session, key: str, executor: Executor) -> None:
    watch = session.watch(key)
    errors: list[BaseException | None] = []

    def read_in_other_thread(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code.co_name == "_build_element":
            errors.append(executor.submit(watch.read_batch, 1).exception())

    sys.setprofile(read_in_other_thread)
    try:
        assert next(watch).is_reset
    finally:
        sys.setprofile(None)
    assert [type(error) for error in errors] == [rootcast.InvalidArgumentError]


def test_resumed_first_batch_needs_no_change(session: Session, prefix: str, executor: Executor) -> None:
    target = prefix + "target/"
    for node in range(5):
        token, _ = session.commit(Operation.put(f"{target}{node}/{rank}", bytes(200)) for rank in range(50_000))
    # Another watcher keeps the broker's feed of the target at an old version for 30 s.
    other_read = executor.submit(session.watch_prefix(target, Freshness.exactly(token)).read_batch, 120)
    watch, batch, deadline = session.watch_prefix(target), None, time.monotonic() + 25
    while batch is None and time.monotonic() < deadline:
        token = session.put(prefix + "unrelated", b"")
        with contextlib.suppress(rootcast.RetryableError):
            batch = watch.read_batch(0.1)
    session.delete(target + "0/0")
    other_read.result()
    session.delete_prefix(prefix)
    assert batch is not None
    assert (batch.snapshot >= token, len(batch.entries)) == (True, 250_000)


def test_signal_handler_shares_barrier_that_it_interrupts(
    session: Session, peer: Session, key: str, executor: Executor
) -> None:
    tokens: list[rootcast.Token] = []

    def call_barrier(*_: object) -> None:
        executor.submit(peer.barrier, key, 1, 2)
        tokens.append(session.barrier(key, 0, 2, timeout=30))

    with pytest.raises(rootcast.BarrierAbortedError):
        session.barrier(key, 0, 2, timeout=1)  # The next call then has its round from its start.
    previous_handler = signal.signal(signal.SIGALRM, call_barrier)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        assert [session.barrier(key, 0, 2)] == tokens
    finally:
        signal.signal(signal.SIGALRM, previous_handler)
