"""The arguments and results of calls. The numbers of modes and kinds are those of rootcast.h."""

import math
import operator
from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

from . import _native
from ._errors import InvalidArgumentError
from ._token import Token

Key: TypeAlias = str | bytes
Value: TypeAlias = bytes | bytearray | memoryview

INT32_RANGE = range(-(2**31), 2**31)
INT64_RANGE = range(-(2**63), 2**63)
_UINT64_RANGE = range(2**64)
_ALL_KEYS = 2**31 - 1


def convert_value(value: Value) -> bytes:
    if not isinstance(value, Value):
        raise TypeError(f"value has type {type(value)}: expected bytes, bytearray or memoryview")
    return bytes(value)


def _encode_key(key: Key) -> bytes:
    if not isinstance(key, Key):
        raise TypeError(f"key has type {type(key)}: expected str or bytes")
    return key.encode() if isinstance(key, str) else key


def convert_integer(name: str, value: int, valid_range: range) -> int:
    try:
        integer = operator.index(value)
    except TypeError:
        raise TypeError(f"{name} has type {type(value)}: expected int") from None
    if not valid_range.start <= integer < valid_range.stop:
        raise InvalidArgumentError(f"{name} is {integer}: expected {valid_range.start} to {valid_range.stop - 1}")
    return integer


def convert_lease_id(lease_id: int) -> int:
    return convert_integer("lease_id", lease_id, _UINT64_RANGE[1:])


def _convert_to_milliseconds(name: str, seconds: float) -> float:
    if not hasattr(seconds, "__float__"):
        raise TypeError(f"{name} has type {type(seconds)}: expected a number of seconds")
    milliseconds = float(seconds) * 1000
    if not abs(milliseconds) < INT64_RANGE.stop:
        raise InvalidArgumentError(f"{name} is {seconds}: expected a number of seconds below 2**63 ms")
    return milliseconds


def convert_ttl(ttl: float) -> int:
    ttl_ms = math.ceil(_convert_to_milliseconds("ttl", ttl))
    if ttl_ms <= 0:
        raise InvalidArgumentError(f"ttl is {ttl}: expected a positive number of seconds")
    return ttl_ms


class Freshness(NamedTuple):
    """The requirement on the snapshot of a read: SESSION, LATEST, EVENTUAL, or the result of a method below."""

    mode: int
    token: Token = Token(0, 0)
    staleness_ms: int = 0

    @staticmethod
    def at_least(token: Token | str) -> "Freshness":
        """At least as new as token and as the session."""
        return Freshness(1, Token.parse(token))

    @staticmethod
    def max_staleness(seconds: float) -> "Freshness":
        """At least as new as the session, and with every commit acknowledged more than seconds ago."""
        return Freshness(3, staleness_ms=math.floor(_convert_to_milliseconds("max_staleness", seconds)))

    @staticmethod
    def exactly(token: Token | str) -> "Freshness":
        """The snapshot that token names, or SnapshotExpiredError."""
        return Freshness(5, Token.parse(token))


SESSION = Freshness(0)
LATEST = Freshness(2)
EVENTUAL = Freshness(4)


class Condition(NamedTuple):
    """A predicate on one key or prefix, evaluated before a transaction's operations."""

    kind: int
    key: Key
    value: bytes = b""
    version: int = 0

    @staticmethod
    def version_equals(key: Key, version: int) -> "Condition":
        """The key's modified version is version, where 0 means absent."""
        return Condition(1, key, version=convert_integer("version", version, _UINT64_RANGE))

    @staticmethod
    def value_equals(key: Key, value: Value) -> "Condition":
        return Condition(2, key, convert_value(value))

    @staticmethod
    def absent(key: Key) -> "Condition":
        return Condition(3, key)

    @staticmethod
    def unchanged_since(key: Key, version: int) -> "Condition":
        """The key was neither written nor deleted after version."""
        return Condition(4, key, version=convert_integer("version", version, _UINT64_RANGE))

    @staticmethod
    def prefix_unchanged_since(prefix: Key, version: int) -> "Condition":
        """No key under prefix, which must end in "/", was written or deleted after version."""
        return Condition.unchanged_since(prefix, version)._replace(kind=5)


class Operation(NamedTuple):
    """One write of a transaction."""

    kind: int
    key: Key
    value: bytes = b""
    delta: int = 0
    lease_id: int = 0
    ttl_ms: int = 0

    @staticmethod
    def put(key: Key, value: Value, *, lease_id: int | None = None, ttl: float | None = None) -> "Operation":
        """Set key, until the lease ends or ttl seconds pass if either is given."""
        lease_id = 0 if lease_id is None else convert_lease_id(lease_id)
        return Operation(1, key, convert_value(value), 0, lease_id, 0 if ttl is None else convert_ttl(ttl))

    @staticmethod
    def put_if_absent(key: Key, value: Value, *, lease_id: int | None = None, ttl: float | None = None) -> "Operation":
        """A put that is skipped if the earlier operations leave key present."""
        return Operation.put(key, value, lease_id=lease_id, ttl=ttl)._replace(kind=9)

    @staticmethod
    def put_if_present(key: Key, value: Value, *, lease_id: int | None = None, ttl: float | None = None) -> "Operation":
        """A put that is skipped if the earlier operations leave key absent."""
        return Operation.put(key, value, lease_id=lease_id, ttl=ttl)._replace(kind=10)

    @staticmethod
    def put_sequential(
        prefix: Key, value: Value, *, lease_id: int | None = None, ttl: float | None = None
    ) -> "Operation":
        """Put a new key under prefix, which must end in "/". Such keys sort in commit order."""
        return Operation.put(prefix, value, lease_id=lease_id, ttl=ttl)._replace(kind=11)

    @staticmethod
    def move(
        source: Key,
        destination: Key,
        *,
        limit: int | None = None,
        overwrite: bool = False,
        lease_id: int | None = None,
        ttl: float | None = None,
    ) -> "Operation":
        """Move the first limit keys under source, or all, to destination. Both must end in "/".

        An existing key raises KeyExistsError unless overwrite is set. A key keeps its lifetime unless one is given.
        """
        limit = _ALL_KEYS if limit is None else convert_integer("limit", limit, INT64_RANGE)
        operation = Operation.put(source, _encode_key(destination), lease_id=lease_id, ttl=ttl)
        return operation._replace(kind=14 if overwrite else 13, delta=limit)

    @staticmethod
    def copy(
        source: Key,
        destination: Key,
        *,
        limit: int | None = None,
        overwrite: bool = False,
        lease_id: int | None = None,
        ttl: float | None = None,
    ) -> "Operation":
        """Like move, but leave source unchanged. The copies are permanent unless a lifetime is given."""
        operation = Operation.move(source, destination, limit=limit, lease_id=lease_id, ttl=ttl)
        return operation._replace(kind=16 if overwrite else 15)

    @staticmethod
    def delete_range(start: Key, end: Key) -> "Operation":
        """Delete the keys from start up to, but excluding, end."""
        return Operation(12, start, _encode_key(end))

    @staticmethod
    def delete(key: Key) -> "Operation":
        return Operation(2, key)

    @staticmethod
    def delete_prefix(prefix: Key, *, raw: bool = False) -> "Operation":
        """Delete the keys and abort the barriers under prefix, which must end in "/" unless raw is set."""
        return Operation(4 if raw else 3, prefix)

    @staticmethod
    def add(key: Key, delta: int) -> "Operation":
        """Add delta to a decimal value. An absent key counts as 0."""
        return Operation(5, key, delta=convert_integer("delta", delta, INT64_RANGE))

    @staticmethod
    def append(key: Key, value: Value) -> "Operation":
        return Operation(6, key, convert_value(value))


class Transfer(NamedTuple):
    """The result of a move or a copy. keys has only the first new keys if a commit's names exceed 16 KiB."""

    key_count: int
    keys: list[bytes]


class _CommitFields(NamedTuple):
    token: Token
    sums: list[int]


class CommitResult(_CommitFields):
    """A commit's token, and the new value of each Operation.add, in order. It unpacks as these two."""

    results: Sequence[int | bool | bytes | Transfer | None] = ()
    """For each operation: a sum, whether a conditional put was applied, a sequential key, a Transfer, or None."""


class Entry(NamedTuple):
    """A key as it is in snapshot."""

    key: bytes
    value: bytes
    modified_version: int
    snapshot: Token

    @property
    def found(self) -> bool:
        """False for an absent or deleted key, and for a deeper component in a one-level listing."""
        return self.modified_version != 0


_native.set_result_types(Token, Entry)
