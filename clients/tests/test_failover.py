"""Paused brokers, and the cancellation of calls."""

import _thread
import contextlib
import signal
import socket
import threading
import time
from concurrent.futures import Executor
from pathlib import Path

import pytest
from go_constants import CODES

import rootcast
from cluster import Cluster, wait_until


def receive_frame(source: socket.socket) -> bytes:
    length = source.recv(4, socket.MSG_WAITALL)
    return length + source.recv(int.from_bytes(length, "little"), socket.MSG_WAITALL)


@pytest.mark.parametrize("timeout", [0.3, 1])
def test_short_calls_leave_paused_broker(cluster: Cluster, key: str, timeout: float) -> None:
    session = cluster.new_session(0, 1)

    def read_key() -> bool:
        with contextlib.suppress(rootcast.RetryableError):
            return session.get_values([key], timeout=timeout) == [None]
        return False

    with cluster.pause_broker(0):
        wait_until(read_key)


def test_commit_with_old_log_index_is_not_sent_to_paused_broker(cluster: Cluster, key: str) -> None:
    session = cluster.new_session(0)
    time.sleep(5.1)  # MAX_LOG_INDEX_TIME
    with cluster.pause_broker(0), pytest.raises(rootcast.UnavailableError):
        session.add(key, 1, timeout=0.3)
    assert session.add(key, 1) == 1


def test_idle_client_commits_if_it_cannot_dial(cluster: Cluster, key: str, tmp_path: Path) -> None:
    link = tmp_path / "s"
    link.symlink_to(cluster.endpoints[0])
    session = rootcast.Client(str(link)).new_session()
    link.unlink()
    time.sleep(5.1)  # MAX_LOG_INDEX_TIME
    assert session.add(key, 1, timeout=20) == 1


def test_busy_call_is_canceled(slow_cluster: Cluster, prefix: str) -> None:
    """Each of the 300 batches of 32 values takes over 100 ms, and interrupt_main interrupts no system call."""
    operations = [rootcast.Operation.put(f"{prefix}{index}", b"%04d" % index * 513) for index in range(300 * 32)]
    slow_cluster.new_session(0).commit(operations)
    session, start_time = slow_cluster.new_session(1), time.monotonic()
    # A process that a script starts in the background ignores SIGINT.
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    timer = threading.Timer(2, _thread.interrupt_main, [signal.SIGUSR1])
    timer.start()
    try:
        with pytest.raises(KeyboardInterrupt):
            session.get_many(operation.key for operation in operations)
    finally:
        timer.cancel()
    assert time.monotonic() - start_time < 25


def test_refusal_at_deadline_replaces_unknown_outcome(
    cluster: Cluster, key: str, tmp_path: Path, executor: Executor
) -> None:
    """A scripted broker loses track of the first attempt, and refuses the second too late for a third."""
    type_error, type_commit_reply, path = 3, 17, str(tmp_path / "s")
    replies = [
        (0.0, type_error, bytes([CODES["OutcomeUnknown"], 15]) + b"outcome unknown"),
        (1.2, type_commit_reply, bytes([CODES["Overloaded"], 9]) + b"throttled" + bytes([1, 1, 0, 0])),
    ]

    def serve_connection() -> None:
        with listener.accept()[0] as accepted, socket.socket(socket.AF_UNIX) as broker:
            broker.connect(cluster.endpoints[0])
            broker.sendall(receive_frame(accepted))
            accepted.sendall(receive_frame(broker))
            for delay, reply_type, body in replies:
                frame = bytes([reply_type, receive_frame(accepted)[5]]) + body  # The request's ID has one byte.
                time.sleep(delay)
                accepted.sendall(len(frame).to_bytes(4, "little") + frame)

    with socket.create_server(path, family=socket.AF_UNIX) as listener:
        listener.settimeout(10)
        executor.submit(serve_connection)
        with pytest.raises(rootcast.OverloadedError, match="throttled"):
            rootcast.Client(path).new_session().put(key, b"", timeout=3)


def test_delayed_fence_does_not_count_in_next_round(
    cluster: Cluster, peer: rootcast.Session, key: str, executor: Executor, tmp_path: Path
) -> None:
    """The fence's request reaches its broker after the round has completed through another broker."""
    type_fence, path = 40, str(tmp_path / "s")

    def forward_until_fence() -> bytes:
        with listener, listener.accept()[0] as accepted:
            while (request := receive_frame(accepted))[4] != type_fence:
                broker.sendall(request)
                accepted.sendall(receive_frame(broker))
            while accepted.recv(4096):
                pass
            return request

    with socket.create_server(path, family=socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as broker:
        broker.connect(cluster.endpoints[0])
        fence = executor.submit(forward_until_fence)
        with rootcast.Client(f"{path},{cluster.endpoints[1]}") as client:
            session = client.new_session()
            with pytest.raises(rootcast.OutcomeUnknownError):
                session.fence(key, 0, 2, [rootcast.Operation.add(key, 1)], timeout=1)
            waiter = executor.submit(peer.barrier, key, 1, 2)
            assert session.barrier(key, 0, 2) == waiter.result()

        broker.sendall(fence.result())
        peer.wait_for_key(key)
        with pytest.raises(rootcast.BarrierAbortedError, match="timed out"):
            peer.barrier(key, 1, 2, timeout=1)
