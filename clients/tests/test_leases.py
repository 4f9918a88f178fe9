"""Lease IDs across stores, the error of a grant that was applied, and the end of a lease."""

import contextlib
import sys
from concurrent.futures import Executor

import pytest

import rootcast
from cluster import Cluster, start_process, wait_until
from rootcast import LATEST, Session, Token


def test_lease_id_needs_its_store(cluster: Cluster, key: str) -> None:
    client = rootcast.Client(cluster.endpoints[0])
    owner, other = client.new_session(), cluster.new_session(0)
    with owner.grant_lease(60) as lease:
        client.new_session().put(key, b"held", lease_id=lease.id)
        for make_call in (other.revoke_lease, other.resume_lease, lambda number: other.put(key, b"", lease_id=number)):
            with pytest.raises(rootcast.InvalidArgumentError, match=f"the store of lease {lease.id} is unknown"):
                make_call(lease.id)
        assert owner.get(key, LATEST).value == b"held"
        other.observe(owner.token)
        other.revoke_lease(lease.id)
        assert other.get_values([key]) == [None]


def test_inherited_lease_names_its_store(
    cluster: Cluster, session: Session, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    with session.grant_lease(60) as lease:
        monkeypatch.setenv("ROOTCAST_LEASE", str(Token(session.token.store, lease.id)))
        cluster.new_session(0).put(key, b"held", lease_id=lease.id)
        monkeypatch.setenv("ROOTCAST_LEASE", str(Token(1, lease.id)))
        new_session, used_session = cluster.new_session(0), cluster.new_session(0)
        used_session.get(key)
        for other in (new_session, used_session):
            with pytest.raises(rootcast.WrongStoreError):
                other.revoke_lease(lease.id)
        assert session.get(key, LATEST).value == b"held"
        client = rootcast.Client(cluster.endpoints[0])
        with client.new_session().grant_lease(60), pytest.raises(rootcast.WrongStoreError):
            client.new_session().revoke_lease(lease.id)


def test_resumed_lease_names_its_store(cluster: Cluster, session: Session, key: str) -> None:
    client = rootcast.Client(cluster.endpoints[0])
    holder = client.new_session()
    with session.grant_lease(60) as lease:
        holder.observe(session.token)
        holder.resume_lease(lease.id)
        client.new_session().put(key, b"held", lease_id=lease.id)
        assert session.get(key, LATEST).value == b"held"


def test_applied_grant_is_not_retryable(key: str) -> None:
    # The commit takes over a third of the TTL, and no time remains for the renewal.
    with Cluster("--members=1", "--brokers=1", "--link-delay=500ms") as cluster:
        session = cluster.new_session(0)
        session.put(key, b"")
        with contextlib.suppress(rootcast.OutcomeUnknownError):
            assert session.grant_lease(1.4, timeout=0.8).id == session.token.version


@pytest.mark.parametrize("method", ["close", "revoke"])
def test_closed_lease_ends_its_wait(session: Session, prefix: str, key: str, executor: Executor, method: str) -> None:
    with session.grant_lease(60) as holder_lease, session.lock(prefix + "lock", holder_lease):
        lease = session.grant_lease(3)
        session.put(key, b"", lease_id=lease.id)
        wait = executor.submit(session.lock, prefix + "lock", lease, timeout=20)
        wait_until(lambda: session.count(prefix + "lock/", LATEST) == 2)
        getattr(lease, method)()
        assert isinstance(wait.exception(), rootcast.ClosedError)
        wait_until(lambda: session.count(prefix, LATEST) == 1)


def test_revocation_by_id_ends_lease_and_its_wait(session: Session, prefix: str, executor: Executor) -> None:
    with session.grant_lease(3600) as holder_lease, session.lock(prefix, holder_lease):
        lease = session.grant_lease(3600)
        wait = executor.submit(session.lock, prefix, lease, timeout=20)
        wait_until(lambda: session.count(prefix, LATEST) == 2)
        session.revoke_lease(lease.id)
        with pytest.raises(rootcast.LeaseExpiredError):
            lease.check()
        assert isinstance(wait.exception(), rootcast.LeaseExpiredError)
        holder_lease.check()


def test_exit_removes_contender_of_daemon_thread(cluster: Cluster, session: Session, prefix: str) -> None:
    script = """
import sys, threading, rootcast
session = rootcast.Client().new_session()
lease = session.resume_lease(session.grant_lease(60).id)
threading.Thread(target=session.lock, args=(sys.argv[1], lease), daemon=True).start()
while session.count(sys.argv[1], rootcast.LATEST) < 2:
    pass
"""
    with session.grant_lease(60) as lease, session.lock(prefix + "lock", lease):
        with start_process(sys.executable, "-c", script, prefix + "lock", endpoint=cluster.endpoints[0]) as process:
            assert process.wait(50) == 0
        assert session.count(prefix, LATEST) == 1


def test_closed_client_ends_waits(cluster: Cluster, session: Session, prefix: str, executor: Executor) -> None:
    with session.grant_lease(60) as holder_lease, session.lock(prefix + "lock", holder_lease):
        with rootcast.Client(cluster.endpoints[0]) as client:
            waiter = client.new_session()
            lock_wait = executor.submit(waiter.lock, prefix + "lock", waiter.grant_lease(60))
            gather_wait = executor.submit(waiter.allgather, prefix + "gather", 0, 2, b"")
            wait_until(lambda: session.count(prefix, LATEST) == 3)
        assert [type(wait.exception()) for wait in (lock_wait, gather_wait)] == [rootcast.ClosedError] * 2
