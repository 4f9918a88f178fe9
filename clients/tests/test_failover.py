"""Paused brokers, and the cancellation of calls."""

import _thread
import contextlib
import signal
import threading
import time
from pathlib import Path

import pytest

import rootcast
from cluster import Cluster, wait_until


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
    """Each of the 300 values takes over 100 ms, and interrupt_main interrupts no system call."""
    operations = [rootcast.Operation.put(f"{prefix}{index}", b"%04d" % index * 1000) for index in range(300)]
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
