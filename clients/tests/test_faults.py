"""Dead and paused brokers, signals and fork."""

import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Executor
from pathlib import Path

import pytest

import rootcast
from cluster import Cluster, compile_sanitized_program, read_output, start_process, wait_until
from rootcast import LATEST, Session

DIRECTORY = Path(__file__).parent


def test_history_checker(tmp_path: Path) -> None:
    """ROOTCAST_FAULT_ARGUMENTS selects a longer run, such as "--count=100 --parallel=2"."""
    drivers = compile_sanitized_program(DIRECTORY / "driver.c", tmp_path), f"{sys.executable} {DIRECTORY}/driver.py"
    arguments = [f"--driver={driver}" for driver in drivers] + os.getenv(
        "ROOTCAST_FAULT_ARGUMENTS", "--seed=22"
    ).split()
    subprocess.run(["rootcast-faults", "run", f"--binary={sys.prefix}/bin/rootcast", *arguments], check=True)


@pytest.mark.parametrize("broker_indexes", [(0,), (0, 1)], ids=["restart", "failover"])
def test_exactly_once_through_kill(
    slow_cluster: Cluster, key: str, executor: Executor, broker_indexes: tuple[int, ...]
) -> None:
    session, observer = slow_cluster.new_session(*broker_indexes), slow_cluster.new_session(1)
    waiter = executor.submit(session.barrier, key, 0, 2)
    futures = [executor.submit(session.add, key, 1) for _ in range(120)]
    observer.wait_for_key(key)
    time.sleep(0.05)  # half of the link delay: further commits are applied, and their replies are in flight
    with slow_cluster.kill_broker(0):
        assert not waiter.done()
    assert sorted(future.result() for future in futures) == list(range(1, 121))
    assert observer.barrier(key, 1, 2) == waiter.result()
    assert session.get(key).value == b"120"


def test_errors_without_broker(slow_cluster: Cluster, key: str) -> None:
    session = slow_cluster.new_session(0)
    token = session.put(key, b"0")
    with slow_cluster.kill_broker(0):
        with pytest.raises(rootcast.UnavailableError, match=slow_cluster.endpoints[0]):
            session.add(key, 1, timeout=0.2)
        with pytest.raises(rootcast.UnavailableError, match=f"requires version {token.version}"):
            session.get(key, timeout=0.2)
    assert session.get(key, LATEST).value == b"0"


def test_lock_reports_lease_that_ends_before_its_commit(slow_cluster: Cluster, key: str) -> None:
    session = slow_cluster.new_session(0)
    lease = session.grant_lease(2)
    with slow_cluster.kill_broker(0):
        with pytest.raises(rootcast.LeaseUnconfirmedError):
            session.lock(key, lease)
        with pytest.raises(rootcast.UnavailableError, match=slow_cluster.endpoints[0]):
            session.lock(key, slow_cluster.new_session(1).grant_lease(60), timeout=0.1)


def test_paused_broker(slow_cluster: Cluster, key: str) -> None:
    session, fallback_session = slow_cluster.new_session(0), slow_cluster.new_session(0, 1)
    owner = slow_cluster.new_session(0)
    lease = owner.grant_lease(2)
    session.observe(owner.token)
    session.put(key, b"", lease_id=lease.id)
    with slow_cluster.pause_broker(0):
        with pytest.raises(rootcast.OutcomeUnknownError):
            session.add(key + "count", 1, timeout=0.3)
        wait_until(lambda: fallback_session.get_values([key], LATEST) == [None])
        with pytest.raises(rootcast.LeaseUnconfirmedError):
            lease.check()


def test_close_ends_calls(cluster: Cluster, key: str, executor: Executor) -> None:
    with rootcast.Client(cluster.endpoints[0]) as client:
        session = client.new_session()
        waiter = executor.submit(session.wait_for_key, key)
        session.put(key + "other", b"")
    assert isinstance(waiter.exception(), rootcast.ClosedError)
    with pytest.raises(rootcast.ClosedError):
        session.put(key, b"")


def is_rank_waiting(session: Session, name: str) -> bool:
    """Report whether rank 0 of 3 counts at the barrier."""
    missing_ranks: list[int] = []
    while not missing_ranks:
        try:
            session.barrier(name, 1, 3, timeout=0.3)
        except rootcast.RetryableError:
            continue
        except rootcast.BarrierAbortedError as error:
            missing_ranks = error.missing_ranks
    return 0 not in missing_ranks


def test_retry_learns_outcome_of_missed_round(
    cluster: Cluster, session: Session, peer: Session, key: str, executor: Executor
) -> None:
    waiter = executor.submit(session.barrier, key, 0, 3, timeout=6)
    wait_until(lambda: is_rank_waiting(peer, key))
    with cluster.pause_broker(0):
        tokens = set(executor.map(lambda rank: peer.barrier(key, rank, 3), [1, 2]))
        assert isinstance(waiter.exception(), rootcast.BarrierAbortedError)
    assert {session.barrier(key, 0, 3)} == tokens
    with pytest.raises(rootcast.BarrierAbortedError, match="timed out"):
        session.barrier(key, 0, 3, timeout=1)


def test_fence_recovers_lost_release(cluster: Cluster, peer: Session, key: str, executor: Executor) -> None:
    session = cluster.new_session(0, 1)
    waiter = executor.submit(session.fence, key, 0, 3, [rootcast.Operation.add(key, 1)], timeout=60)
    wait_until(lambda: is_rank_waiting(peer, key))
    with cluster.pause_broker(0):
        tokens = set(executor.map(lambda rank: peer.barrier(key, rank, 3), [1, 2]))
        assert {waiter.result()} == tokens
    assert peer.get(key).value == b"1"


def test_keyboard_interrupt_withdraws_arrival(session: Session, peer: Session, key: str, executor: Executor) -> None:
    def interrupt_waiter(thread_id: int) -> None:
        wait_until(lambda: is_rank_waiting(peer, key))
        signal.pthread_kill(thread_id, signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    executor.submit(interrupt_waiter, threading.get_ident())
    with pytest.raises(KeyboardInterrupt):
        session.barrier(key, 0, 3)
    wait_until(lambda: not is_rank_waiting(peer, key))
    assert session.add(key, 1) == 1


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_fork_during_calls(session: Session, prefix: str, key: str, executor: Executor) -> None:
    lease = session.grant_lease(30)

    def run_rank(rank: int) -> None:
        for _ in range(25):
            session.add(key, 1)
        session.barrier(prefix + "barrier", rank, 8)
        assert session.get(key).value == b"200"

    def run_child(rank: int) -> None:
        with lease, pytest.raises(rootcast.ClosedError, match="forked child"):
            lease.check()
        lease.close()
        run_rank(rank)

    results = executor.map(run_rank, range(4))
    children = [multiprocessing.get_context("fork").Process(target=run_child, args=[rank]) for rank in range(4, 8)]
    for child in children:
        child.start()
    list(results)
    for child in children:
        child.join()
        assert child.exitcode == 0
    session.put(key, b"", lease_id=lease.id)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can connect as another user")
def test_revocation_is_final_without_fallback() -> None:
    user = 54321
    with Cluster("--members=1", "--brokers=1") as cluster:
        for directory in (cluster.scratch_directory, cluster.directory):
            os.chmod(directory, 0o755)

        def change_job(*arguments: str) -> None:
            os.seteuid(0)
            subprocess.run(["rootcast", "job", *arguments, f"--cluster={cluster.cluster_file}"], check=True)
            os.seteuid(user)

        try:
            change_job("start", "job/1/", f"--user={user}")
            session = rootcast.Client(f"{cluster.endpoints[0]},{cluster.directory}/absent.sock").new_session()
            session.put("job/1/key", b"")
            change_job("end", "job/1/")
            for _ in range(2):  # The second call needs a new connection.
                with pytest.raises(rootcast.PermissionDeniedError):
                    session.get("job/1/key", freshness=LATEST)
        finally:
            os.seteuid(0)


def test_allgather_fails_with_another_calls_value(
    cluster: Cluster, peer: Session, prefix: str, key: str, executor: Executor
) -> None:
    calls = {value: executor.submit(cluster.new_session(0).allgather, key, 0, 2, value) for value in (b"a", b"b")}
    wait_until(lambda: len(list(peer.list(prefix, LATEST))) == 2)
    values = peer.allgather(key, 1, 2, b"peer")
    assert calls.pop(values[0]).result() == values
    with pytest.raises(rootcast.BarrierAbortedError, match="another call of rank 0"):
        calls.popitem()[1].result()


def test_timeout_during_commit_keeps_lease_and_leaves_no_key(slow_cluster: Cluster, key: str) -> None:
    session = slow_cluster.new_session(0)
    lease = session.grant_lease(60)
    with slow_cluster.pause_broker(0), pytest.raises(rootcast.RetryableError, match="was not acquired"):
        session.lock(key, lease, timeout=0.3)
    session.lock(key, lease)
    wait_until(lambda: session.count(key + "/", LATEST) == 1)
    lease.check()


WAITING_PROGRAM = """
import os, signal, sys, rootcast

def close_after_commit(*_):
    if session.token != token:
        signal.setitimer(signal.ITIMER_REAL, 0)
        client.close()
        os._exit(0)

client, token = rootcast.Client(), rootcast.Token.parse(sys.argv[2])
session = client.new_session()
session.observe(token)
lease = session.resume_lease(token.version)
signal.signal(signal.SIGUSR1, signal.default_int_handler)
if sys.argv[3] == "close":
    signal.signal(signal.SIGALRM, close_after_commit)
    signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
try:
    session.lock(sys.argv[1], lease)
except KeyboardInterrupt:
    print("interrupted", flush=True)
"""


@pytest.mark.parametrize("ending", ["exit", "close"])
def test_waiter_with_shared_lease_leaves_no_key(slow_cluster: Cluster, key: str, ending: str) -> None:
    session = slow_cluster.new_session(1)
    lease = session.grant_lease(60)
    command = sys.executable, "-c", WAITING_PROGRAM, key, str(session.token), ending
    with session.lock(key, lease), start_process(*command, endpoint=slow_cluster.endpoints[0]) as waiter:
        if ending == "exit":
            wait_until(lambda: session.count(key + "/", LATEST) == 2)
            with slow_cluster.kill_broker(0):
                waiter.send_signal(signal.SIGUSR1)
                assert waiter.stdout
                assert waiter.stdout.readline() == "interrupted\n"
        read_output(waiter)
        assert session.count(key + "/", LATEST) == 1
