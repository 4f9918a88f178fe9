"""A call that a timeout or a signal handler ends keeps its progress for the next call."""

import contextlib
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


def test_interrupted_barrier_keeps_round(session: Session, peer: Session, key: str, executor: Executor) -> None:
    peer_call = executor.submit(peer.barrier, key, 1, 2)
    with interrupt_result_conversion():
        session.barrier(key, 0, 2)
    assert session.barrier(key, 0, 2, timeout=10) == peer_call.result()
    with pytest.raises(rootcast.BarrierAbortedError):
        session.barrier(key, 0, 2, timeout=2)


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
        batch, deadline = None, time.monotonic() + 60
        while batch is None and time.monotonic() < deadline:
            with contextlib.suppress(rootcast.RetryableError):
                batch = watch.read_batch(0.1)
        assert batch is not None
        assert batch.snapshot >= token
        is_equal = [entry[:2] for entry in batch.entries] == list(expected.items())
        assert is_equal
    session.delete_prefix(prefix)
