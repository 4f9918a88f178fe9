import itertools
import random

import pytest

import rootcast
from cluster import Cluster
from rootcast import Follower, Freshness, Operation, Session

CHUNK_BYTES = 32 * 1024 - 8


def read_bytes(follower: Follower, size: int) -> bytes:
    received = b""
    while len(received) < size:
        received += follower.read_entry(60).value
    return received


def test_follow_yields_each_append_once(session: Session, key: str) -> None:
    follower = session.follow(key)
    with pytest.raises(rootcast.RetryableError):
        follower.read_entry(0.1)
    for size in [1, 2047, 1, CHUNK_BYTES - 2049, 1, CHUNK_BYTES, 2 << 20, 5]:
        part = random.randbytes(size)
        token = session.append(key, part)
        entry = next(follower)
        assert (entry.key, entry.value, entry.modified_version) == (key.encode(), part, token.version)
    session.put(key, session.get(key).value + b"extension")
    assert next(follower).value == b"extension"
    session.delete(key)
    with pytest.raises(rootcast.NotFoundError):
        next(follower)


@pytest.mark.parametrize("offset", [1, CHUNK_BYTES - 1, CHUNK_BYTES, 99_999, 100_000])
def test_follow_starts_at_offset(session: Session, key: str, offset: int) -> None:
    value = random.randbytes(100_000)
    session.put(key, value)
    follower = session.follow(key, offset)
    assert read_bytes(follower, len(value) - offset) == value[offset:]
    session.append(key, b"end")
    assert next(follower).value == b"end"


@pytest.mark.parametrize(("size", "index"), [(10, 0), (3000, 2999), (100_000, 0), (100_000, 99_999), (CHUNK_BYTES, 5)])
def test_follow_detects_a_changed_byte(session: Session, key: str, size: int, index: int) -> None:
    value = bytearray(size)
    session.put(key, value)
    follower = session.follow(key, size - 1)
    assert next(follower).value == b"\0"
    value[index] = 1
    session.put(key, value + b"more")
    with pytest.raises(rootcast.ValueReplacedError, match=f"previous {size} bytes"):
        next(follower)


def test_follow_reports_bad_input_and_truncation(session: Session, key: str) -> None:
    with pytest.raises(rootcast.NotFoundError):
        next(session.follow(key, 1))
    token = session.put(key, b"abc")
    with pytest.raises(rootcast.InvalidArgumentError, match="offset 4 is outside the 3 bytes"):
        next(session.follow(key, 4))
    with pytest.raises(rootcast.InvalidArgumentError, match="offset is -1"):
        session.follow(key, -1)
    with pytest.raises(rootcast.InvalidArgumentError, match="exact version"):
        session.follow(key, 0, Freshness.exactly(token))
    follower = session.follow(key)
    assert next(follower).value == b"abc"
    session.put(key, b"ab")
    with pytest.raises(rootcast.ValueReplacedError):
        next(follower)


def test_follow_sequence_yields_each_key_in_order(session: Session, prefix: str) -> None:
    def put_values(values: list[bytes]) -> list[tuple[object, bytes]]:
        commit = session.commit(Operation.put_sequential(prefix, value) for value in values)
        return list(zip(commit.results, values, strict=True))

    def expect_entries(follower: Follower, expected: list[tuple[object, bytes]]) -> None:
        assert [(entry.key, entry.value) for entry in itertools.islice(follower, len(expected))] == expected
        with pytest.raises(rootcast.RetryableError):
            follower.read_entry(0.3)

    first_key = session.put_sequential(prefix, b"processed")
    backlog = put_values([b"%d" % index for index in range(10_000)])
    follower = session.follow_sequence(prefix, first_key)
    expect_entries(follower, backlog)
    session.delete(first_key)
    later = put_values([random.randbytes(3 << 20) for _ in range(5)] + [b""])
    expect_entries(follower, later)
    expect_entries(session.follow_sequence(prefix), backlog + later)


def test_follow_sequence_continues_after_a_trim(session: Session, prefix: str) -> None:
    session.commit([Operation.put_sequential(prefix, b"")] * 50_000)
    last_key = session.put_sequential(prefix, b"processed")
    follower = session.follow_sequence(prefix, last_key)
    for trim in [], [Operation.delete_range(prefix, last_key)], []:
        commit = session.commit([*trim, Operation.put_sequential(prefix, b"")])
        assert follower.read_entry(60).key == commit.results[-1]


def test_followers_survive_a_broker_restart(cluster: Cluster, session: Session, prefix: str, key: str) -> None:
    consumer = cluster.new_session(1)
    value_follower, sequence_follower = consumer.follow(key), consumer.follow_sequence(prefix + "log/")
    operations = [Operation.append(key, b"part"), Operation.put_sequential(prefix + "log/", b"")]
    for _ in range(2):
        with cluster.kill_broker(1):
            keys = [session.commit(operations).results[1] for _ in range(3)]
        assert read_bytes(value_follower, 12) == b"part" * 3
        assert [entry.key for entry in itertools.islice(sequence_follower, 3)] == keys
