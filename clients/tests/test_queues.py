from concurrent.futures import Executor

import pytest

import rootcast
from cluster import Cluster, wait_until
from rootcast import LATEST, Condition, Operation, Session, Transfer


def list_keys(session: Session, prefix: str) -> list[bytes]:
    return [entry.key for entry in session.list(prefix, LATEST)]


def test_results_name_the_created_keys(session: Session, prefix: str) -> None:
    queue, other, taken = prefix + "queue/", prefix + "other/", prefix + "taken/"
    operations = [Operation.put_sequential(name, b"value") for name in [queue, other, queue, queue]]
    commit = session.commit([*operations, Operation.move(queue, taken, limit=2), Operation.add(prefix + "count", 7)])
    name = f"{commit.token.version:020}"
    keys = [(queue + name).encode(), (other + name).encode(), f"{queue}{name}.00001".encode()]
    moved = Transfer(2, [(taken + name).encode(), f"{taken}{name}.00001".encode()])
    assert commit.results == [*keys, f"{queue}{name}.00002".encode(), moved, 7]
    assert (commit.sums, list_keys(session, taken)) == ([7], moved.keys)
    assert session.move(prefix + "absent/", taken) == Transfer(0, [])
    with pytest.raises(rootcast.KeyExistsError, match=name):
        session.copy(other, taken)
    assert session.copy(other, taken, overwrite=True).keys == moved.keys[:1]
    last_key = session.put_sequential(taken, b"")
    session.commit([Operation.delete_range(taken, last_key)])
    assert list_keys(session, taken) == [last_key]


def test_large_moves_have_bounded_results_and_are_retried(session: Session, prefix: str) -> None:
    session.commit([Operation.put_sequential(prefix + "0/", b"")] * 20_000)
    for index in range(3):
        moved = session.move(f"{prefix}{index}/", f"{prefix}{index + 1}/")
        assert moved.key_count == 20_000
        assert 500 < len(moved.keys) < 1000
    assert moved.keys == list_keys(session, prefix)[: len(moved.keys)]


@pytest.mark.parametrize(("destination", "limit"), [("a/", None), ("a/b/", None), ("b", None), ("b/", 0), ("b/", -1)])
def test_invalid_move(session: Session, destination: str, limit: int | None) -> None:
    with pytest.raises(rootcast.InvalidArgumentError):
        session.move("a/", destination, limit=limit)


def test_prefix_condition_sees_deleted_key(session: Session, prefix: str, key: str) -> None:
    condition = Condition.prefix_unchanged_since(prefix, session.put(prefix + "first", b"").version)
    session.commit([Operation.put(key, b""), Operation.delete(key)], [condition])
    with pytest.raises(rootcast.ConditionFailedError):
        session.commit([Operation.delete_prefix(prefix)], [condition])


def test_lock_excludes_holders(cluster: Cluster, key: str, executor: Executor) -> None:
    tokens: list[int] = []

    def increment_counter(index: int) -> None:
        session = cluster.new_session(index % 3)
        with session.grant_lease(60) as lease:
            for _ in range(5):
                with session.lock(key, lease) as lock:
                    [count] = session.get_values([key])
                    session.commit([Operation.put(key, (count or b"") + b"x")], [lock.condition])
                    tokens.append(lock.fencing_token)

    list(executor.map(increment_counter, range(6)))
    assert (len(cluster.new_session(0).get(key).value), tokens) == (30, sorted(set(tokens)))


def test_failed_contenders_leave_the_queue(session: Session, peer: Session, key: str, executor: Executor) -> None:
    holder_lease, lease, revoked = session.grant_lease(60), peer.grant_lease(60), peer.grant_lease(3)
    session.lock(key + "/0", holder_lease)
    holder = session.lock(key, holder_lease)
    with pytest.raises(rootcast.RetryableError, match="was not acquired"):
        peer.lock(key, lease, timeout=0.001)
    failing = executor.submit(peer.lock, key, revoked)
    wait_until(lambda: len(list_keys(session, key)) == 3)
    waiter = executor.submit(peer.lock, key, lease)
    wait_until(lambda: len(list_keys(session, key)) == 4)
    peer.revoke_lease(revoked.id)
    assert isinstance(failing.exception(), rootcast.LeaseExpiredError)
    assert not waiter.done()
    holder_lease.revoke()
    assert waiter.result().fencing_token > holder.fencing_token
    with pytest.raises(rootcast.ConditionFailedError):
        session.commit([Operation.delete(key)], [holder.condition])
