import contextlib
import os
import pickle
import uuid
from collections.abc import Callable
from concurrent.futures import Executor
from pathlib import Path

import pytest

import rootcast
from cluster import Cluster, wait_until
from rootcast import LATEST, Condition, Freshness, InvalidArgumentError, Operation, Session, Token, TooLargeError

MEBIBYTE = 1 << 20


def test_reads_after_handoff(session: Session, peer: Session, key: str) -> None:
    session.put(key, b"")
    assert peer.get(key).value == b""
    first_token = session.put(key, b"observed")
    peer.observe(str(first_token))
    assert peer.get(key)[:3] == (key.encode(), b"observed", first_token.version)
    assert peer.get(key, Freshness.at_least(session.put(key, b"at least"))).value == b"at least"
    session.put(key, bytearray(b"latest"))
    assert peer.get(key, LATEST).value == b"latest"
    session.put(key, memoryview(b"staleness"))
    assert peer.get(key, Freshness.max_staleness(0)).value == b"staleness"
    peer.wait_for_version(session.delete(key))
    assert peer.token >= session.token
    with pytest.raises(rootcast.NotFoundError, match=key):
        peer.get(key, rootcast.EVENTUAL)
    assert peer.get(key, Freshness.exactly(first_token)).value == b"observed"


def test_transaction_is_atomic(session: Session, prefix: str, key: str) -> None:
    log_key = prefix.encode() + b"\x00\xff"
    operations = [Operation.add(key, -5), Operation.append(log_key, b"\x00"), Operation.add(key, 2**62)]
    token, sums = session.commit(operations, [Condition.absent(key)])
    assert sums == [-5, 2**62 - 5]
    with pytest.raises(rootcast.ConditionFailedError) as raised:
        session.commit(operations, [Condition.unchanged_since(key, token.version), Condition.value_equals(key, b"0")])
    assert pickle.loads(pickle.dumps(raised.value)).index == 1
    assert session.get_values([log_key, prefix + "absent"]) == [b"\x00", None]


def test_conditional_puts_report_whether_they_applied(session: Session, key: str) -> None:
    first, second = Operation.put_if_absent(key, b"1", ttl=60), Operation.put_if_absent(key, b"2")
    commit = session.commit(
        [Operation.put_if_present(key, b"0"), first, second, Operation.add(key, 4), Operation.append(key, b"!")]
    )
    assert str(pickle.loads(pickle.dumps(commit)).results) == "[False, True, False, 5, None]"
    assert commit == (session.token, [5])
    assert session.get(key).value == b"5!"
    with pytest.raises(InvalidArgumentError, match="only a put takes one of them"):
        session.commit([Operation.put_if_absent(key, b"", lease_id=1, ttl=1)])


def test_largest_value_and_paged_listing(session: Session, peer: Session, prefix: str) -> None:
    expected = {f"{prefix}a/{index:05}".encode(): b"%d" % index for index in range(9000)}
    expected[f"{prefix}b".encode()] = (bytes(range(251)) * 70_000)[: 16 * MEBIBYTE]
    session.commit(Operation.put(key, value) for key, value in expected.items())
    assert [(entry.key, entry.value) for entry in peer.list(prefix)] == list(expected.items())
    assert peer.get_values(expected) == list(expected.values())
    entries = peer.list(prefix, one_level=True, keys_only=True)
    assert [(entry.key.decode(), entry.value, entry.found) for entry in entries] == [
        (prefix + "a/", b"", False),
        (prefix + "b", b"", True),
    ]
    session.delete_prefix(prefix)
    assert session.list(prefix) == []


def test_batches_of_chunked_values(session: Session, peer: Session, prefix: str) -> None:
    """The cached values are answered first, so a batch's replies are out of order. Only the contents show a swap."""
    sizes = [*[3000] * 70, 32, 512 << 10, 2048, 300_000, 300_000, (512 << 10) + 1, 2049]
    expected = {f"{prefix}{index:03}".encode(): os.urandom(size) for index, size in enumerate(sizes)}
    session.commit(Operation.put(key, value) for key, value in expected.items())
    peer.get_many(list(expected)[1::3], Freshness.at_least(session.token))
    assert {entry.key: entry.value for entry in peer.list(prefix)} == expected


def test_key_wait(session: Session, peer: Session, key: str, executor: Executor) -> None:
    waiter = executor.submit(session.wait_for_key, key)
    with pytest.raises(rootcast.RetryableError):
        session.wait_for_key(key, timeout=0.2)
    peer.put(key, b"value")
    assert waiter.result().value == b"value"


def test_barrier_rounds(cluster: Cluster, prefix: str, key: str, executor: Executor) -> None:
    def run_rank(rank: int) -> list[Token]:
        session, tokens = cluster.new_session(rank % 3), []
        for round_number in range(1, 6):
            session.add(key, 1)
            tokens.append(session.barrier(prefix + "barrier", rank, 6))
            assert int(session.get(key).value) >= 6 * round_number
        return tokens

    results = list(executor.map(run_rank, range(6)))
    assert results == [sorted(set(results[0]))] * 6


def test_barrier_errors(session: Session, peer: Session, prefix: str, key: str, executor: Executor) -> None:
    waiter = executor.submit(peer.barrier, key, 2, 4)

    def list_missing_ranks() -> list[int]:
        with pytest.raises(rootcast.BarrierAbortedError, match=r"timed out.* missing ranks") as raised:
            session.barrier(key, 0, 4, timeout=1)
        return raised.value.missing_ranks

    wait_until(lambda: list_missing_ranks() == [1, 3])
    with pytest.raises(InvalidArgumentError, match="has size 4, and rank 1 arrived with size 3"):
        session.barrier(key, 1, 3)
    session.delete_prefix(prefix)
    with pytest.raises(rootcast.BarrierAbortedError, match="was deleted"):
        waiter.result()


@pytest.mark.parametrize("value_size", [256, 100_000])
def test_fence_rounds(cluster: Cluster, prefix: str, key: str, executor: Executor, value_size: int) -> None:
    def run_rank(rank: int) -> list[Token]:
        session, tokens = cluster.new_session(rank % 3), []
        for round_number in range(5):
            address = Operation.put(f"{prefix}{round_number}/{rank}", bytes(value_size))
            tokens.append(session.fence(prefix + "fence", rank, 6, [address, Operation.add(key, 1)]))
            assert len(session.list(f"{prefix}{round_number}/", keys_only=True)) == 6
        return tokens

    results = list(executor.map(run_rank, range(6)))
    assert results == [sorted(set(results[0]))] * 6
    assert cluster.new_session(0).get(key).value == b"30"


def test_fence_error_says_whether_writes_applied(session: Session, prefix: str, key: str) -> None:
    name, increment = prefix + "fence", Operation.add(key, 1)
    with pytest.raises(rootcast.BarrierAbortedError, match="missing ranks: 1; the fence's writes were") as aborted:
        session.fence(name, 0, 2, [increment], timeout=2)
    assert aborted.value.are_writes_applied
    with pytest.raises(InvalidArgumentError, match="not a decimal int64") as refused:
        session.fence(name + "2", 0, 1, [Operation.put(key, b"text"), increment])
    assert not refused.value.are_writes_applied
    assert session.get(key).value == b"1"


@pytest.mark.parametrize("repeat_count", [0, 50, 20_000])
def test_allgather_rounds(cluster: Cluster, prefix: str, executor: Executor, repeat_count: int) -> None:
    def run_rank(rank: int) -> None:
        session = cluster.new_session(rank % 3)
        for round_number in range(5):
            expected = [b"%d.%d;" % (round_number, peer) * repeat_count for peer in range(6)]
            assert session.allgather(prefix + "addresses", rank, 6, expected[rank]) == expected
        assert session.list(prefix) == []

    list(executor.map(run_rank, range(6)))


def test_allgather_errors(session: Session, peer: Session, prefix: str, executor: Executor) -> None:
    name = prefix + "addresses"
    with pytest.raises(rootcast.BarrierAbortedError, match='addresses" timed out; missing ranks: 1'):
        session.allgather(name, 0, 2, b"zero", timeout=2)
    with pytest.raises(rootcast.TooLargeError, match="allgather name size"):
        session.allgather("n" * 1024, 0, 1, b"")
    with pytest.raises(rootcast.TooLargeError, match="value size"):
        session.allgather(name, 0, 1, bytes(17 << 20))
    with pytest.raises(InvalidArgumentError, match="reserved"):
        session.allgather(name + "/.rootcast-allgather", 0, 1, b"")
    waiter = executor.submit(session.allgather, name, 0, 2, b"zero")
    assert peer.allgather(name, 1, 2, b"one") == waiter.result() == [b"zero", b"one"]


def test_watch(session: Session, peer: Session, prefix: str, key: str) -> None:
    token = session.put(key, b"first")
    watch = peer.watch_prefix(prefix)
    batch = next(watch)
    assert (batch.is_reset, [entry.value for entry in batch.entries]) == (True, [b"first"])
    with pytest.raises(rootcast.RetryableError):
        watch.read_batch(timeout=0.1)
    puts = [Operation.put(f"{prefix}z/{index:05}", b"x" * (3000 if index == 0 else 1)) for index in range(5000)]
    session.commit([Operation.delete(key), *puts])
    batch = next(watch)
    assert (batch.is_reset, batch.entries[0].key.decode(), batch.entries[0].found) == (False, key, False)
    assert [(entry.key.decode(), entry.value) for entry in batch.entries[1:]] == [(put.key, put.value) for put in puts]
    batch = next(peer.watch(key, Freshness.exactly(token)))
    assert batch.snapshot > token
    assert not any(entry.found for entry in batch.entries)


def test_watch_outlives_history(session: Session, prefix: str) -> None:
    token, _ = session.commit(Operation.put(prefix + name, b"old") for name in "bcd")
    watch = session.watch_prefix(prefix)
    next(watch)
    session.commit(
        [Operation.put(prefix + "a", b"new"), Operation.delete(prefix + "b"), Operation.put(prefix + "d", b"new")]
    )

    def has_token_expired() -> bool:
        # An exact read would pin the snapshot, and a repeated target would keep its changes.
        with contextlib.suppress(rootcast.RetryableError):
            return session.watch(uuid.uuid4().hex, Freshness.exactly(token)).read_batch(timeout=0.5).is_reset
        return False

    wait_until(has_token_expired)
    with pytest.raises(rootcast.SnapshotExpiredError):
        session.list(prefix, Freshness.exactly(token))
    batch = next(watch)
    assert not batch.is_reset
    assert [(entry.key[-1:], entry.found) for entry in batch.entries] == [(b"a", True), (b"b", False), (b"d", True)]


def test_leases(session: Session, prefix: str, key: str) -> None:
    closed_key, expiring_key = prefix + "closed", prefix + "expiring"
    with session.grant_lease(2) as lease:
        session.put(key, b"renewed", lease_id=lease.id)
        closed_lease = session.grant_lease(2)
        session.put(closed_key, b"", lease_id=closed_lease.id)
        closed_lease.close()
        session.put(expiring_key, b"", ttl=2.5)
        wait_until(lambda: session.get_values([closed_key, expiring_key], LATEST) == [None, None])
        assert session.get(key).value == b"renewed"
        lease.check()
    assert session.list(prefix) == []
    with pytest.raises(rootcast.ClosedError):
        lease.check()
    with pytest.raises(rootcast.LeaseExpiredError):
        session.resume_lease(closed_lease.id)
    with pytest.raises(rootcast.LeaseExpiredError):
        session.put(key, b"", lease_id=lease.id)


@pytest.mark.parametrize(
    ("make_call", "expected_type", "expected_message"),
    [
        (lambda s, key: s.put("", b""), InvalidArgumentError, "key is empty"),
        (lambda s, key: s.put(None, b""), TypeError, "expected str or bytes"),
        (lambda s, key: s.put("\ud800", b""), UnicodeError, "surrogates"),
        (lambda s, key: s.put(key, "text"), TypeError, "expected bytes"),
        (lambda s, key: s.put(key, 5), TypeError, "expected bytes"),
        (lambda s, key: s.put("k" * 1025, b""), TooLargeError, "1025, and the limit is 1024"),
        (lambda s, key: s.put(key, bytes(16 * MEBIBYTE + 1)), TooLargeError, "value size"),
        (lambda s, key: s.put(key, b"", ttl=0), InvalidArgumentError, "ttl is 0"),
        (lambda s, key: s.put(key, b"", ttl=1e9), InvalidArgumentError, "not in the range"),
        (lambda s, key: s.put(key, b"", lease_id=0), InvalidArgumentError, "lease_id is 0"),
        (lambda s, key: s.put(key, b"", timeout=float("nan")), ValueError, "timeout is nan"),
        (lambda s, key: s.put(key, b"", timeout="1"), TypeError, "timeout is '1'"),
        (lambda s, key: s.add(key, 1), InvalidArgumentError, "not a decimal"),
        (lambda s, key: s.add(key, 2**63), InvalidArgumentError, f"delta is {2**63}: expected"),
        (lambda s, key: s.add(key, 1.5), TypeError, "delta has type"),
        (lambda s, key: s.put(key, b"", ttl="1"), TypeError, "ttl has type"),
        (lambda s, key: s.put(key, b"", ttl=float("nan")), InvalidArgumentError, "ttl is nan"),
        (lambda s, key: s.put(key, b"", lease_id=s.token), TypeError, "lease_id has type"),
        (lambda s, key: s.resume_lease(-1), InvalidArgumentError, "lease_id is -1"),
        (lambda s, key: Condition.version_equals(key, s.token), TypeError, "version has type"),
        (lambda s, key: Freshness.max_staleness(float("inf")), InvalidArgumentError, "max_staleness is inf"),
        (lambda s, key: s.barrier(key, "0", 1), TypeError, "rank has type"),
        (lambda s, key: s.commit([]), InvalidArgumentError, "no operations"),
        (lambda s, key: s.commit([Condition.value_equals(key, b"")]), TypeError, "rootcast.Operation"),
        (lambda s, key: s.commit([Operation.delete(key)] * 100_001), TooLargeError, "100001"),
        (lambda s, key: s.commit([Operation.put(key, bytes(MEBIBYTE))] * 40), TooLargeError, "commit size"),
        (lambda s, key: s.delete_prefix(key[:-1]), InvalidArgumentError, "does not end in"),
        (lambda s, key: s.delete_prefix("job//"), InvalidArgumentError, "empty component"),
        (lambda s, key: s.get(key, "latest"), TypeError, "rootcast.Freshness"),
        (lambda s, key: s.get(key, s.token), TypeError, "rootcast.Freshness"),
        (lambda s, key: s.get(key, Freshness.max_staleness(-1)), InvalidArgumentError, "negative"),
        (lambda s, key: s.get(key, Freshness.at_least(Token(1, 1))), rootcast.WrongStoreError, "01.1 does not belong"),
        (lambda s, key: s.get_many(key), TypeError, "list of keys"),
        (lambda s, key: s.get_many([key] * 10_001), TooLargeError, "10001"),
        (lambda s, key: s.observe(""), InvalidArgumentError, "malformed token"),
        (lambda s, key: s.observe(None), TypeError, "rootcast.Token"),
        (lambda s, key: s.observe(f"{s.token}{10**20}"), InvalidArgumentError, "malformed token"),
        (lambda s, key: s.observe(Token(0, 0)), InvalidArgumentError, "names no store"),
        (lambda s, key: s.barrier(key, 2, 2), InvalidArgumentError, "rank 2 is not in the range"),
        (lambda s, key: s.barrier(key, 0, 2**30), TooLargeError, "barrier size"),
        (lambda s, key: s.watch(""), InvalidArgumentError, "key is empty"),
        (lambda s, key: s.grant_lease(0.5), InvalidArgumentError, "500 ms"),
    ],
)
def test_bad_input(
    session: Session,
    key: str,
    make_call: Callable[[Session, str], object],
    expected_type: type[Exception],
    expected_message: str,
) -> None:
    session.put(key, b"unchanged")
    with pytest.raises(expected_type, match=expected_message):
        make_call(session, key)
    assert session.get(key, LATEST).value == b"unchanged"


def test_foreign_token_leaves_new_session_usable(session: Session, key: str) -> None:
    with pytest.raises(rootcast.WrongStoreError):
        session.observe(Token(1, 1))
    assert session.add(key, 1) == 1


def test_bad_endpoints(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("ROOTCAST_ENDPOINT", raising=False)
    for endpoint, expected_message in [
        (None, "set ROOTCAST_ENDPOINT"),
        ("", "has 0 bytes"),
        (cluster.directory + "/" + "x" * 108, "1 to 107 bytes"),
        (cluster.directory, "not a socket"),
        (cluster.endpoints[0].replace(".sock", ".resp.sock"), "not its --resp-socket"),
    ]:
        with pytest.raises(InvalidArgumentError, match=expected_message):
            rootcast.Client(endpoint)
    with pytest.raises(rootcast.UnavailableError, match=r"absent\.sock.*No such file"):
        rootcast.Client(Path(cluster.directory, "absent.sock"), timeout=0.3)


def test_ranges_span_pages(session: Session, peer: Session, prefix: str) -> None:
    keys = [f"{prefix}{index:05}".encode() for index in range(9000)]
    session.commit(Operation.put(key, b"value") for key in keys)
    assert peer.count(prefix) == 9000
    assert peer.count(prefix, start=keys[10], end=keys[8000]) == 7990
    assert peer.count(prefix, limit=3) == 3
    assert [entry.key for entry in peer.list(prefix, start=keys[5], limit=5000)] == keys[5:5005]
    assert [entry.key for entry in peer.list(prefix, start=keys[5], end=keys[8990], reverse=True)] == keys[8989:4:-1]
    assert [(entry.key, entry.value) for entry in peer.list(prefix, reverse=True, limit=1)] == [(keys[-1], b"value")]
    with pytest.raises(InvalidArgumentError, match="limit is 0"):
        peer.list(prefix, limit=0)
