"""Clients and sessions."""

import builtins
import os
import sys
from collections.abc import Iterable
from typing import TypeVar, cast

from . import _native
from ._lease import Lease
from ._lock import Lock, await_removals_at_exit
from ._results import call_once
from ._rounds import RoundCall
from ._token import Token
from ._types import (
    INT32_RANGE,
    INT64_RANGE,
    SESSION,
    CommitResult,
    Condition,
    Entry,
    Freshness,
    Key,
    Operation,
    Transfer,
    Value,
    convert_integer,
    convert_lease_id,
    convert_ttl,
    convert_value,
)
from ._watch import Follower, Watch

_Element = TypeVar("_Element")


def _convert_elements(elements: Iterable[_Element], expected_type: type[_Element]) -> tuple[_Element, ...]:
    converted = tuple(elements)
    for element in converted:
        if not isinstance(element, expected_type):
            raise TypeError(f"element has type {type(element)}: expected a list of rootcast.{expected_type.__name__}")
    return converted


def _convert_range(start: Key | None, end: Key | None, limit: int | None) -> tuple[Key, Key, int]:
    entry_limit = 0 if limit is None else convert_integer("limit", limit, range(1, 2**63))
    return b"" if start is None else start, b"" if end is None else end, entry_limit


def _convert_keys(keys: Iterable[Key]) -> tuple[Key, ...]:
    if isinstance(keys, Key):
        raise TypeError(f"keys is {keys!r}: expected a list of keys")
    return tuple(keys)


class Session:
    """Orders reads after everything that it wrote, read or observed. Threads and forked children may share it.

    Each call retries for timeout seconds, which defaults to the client's and may be math.inf.
    """

    def __init__(self, handle: "_native.SessionHandle", timeout: float) -> None:
        self._handle = handle
        self._timeout = timeout

    def _select_timeout(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else timeout

    @property
    def token(self) -> Token:
        """The newest snapshot that the session wrote, read or observed."""
        return Token(*_native.get_token(self._handle))

    def observe(self, token: Token | str) -> None:
        """Make later reads at least as new as token."""
        _native.observe(self._handle, Token.parse(token))

    def commit(
        self, operations: Iterable[Operation], conditions: Iterable[Condition] = (), *, timeout: float | None = None
    ) -> CommitResult:
        """Apply operations atomically and at most once, or raise ConditionFailedError."""
        token, results = _native.commit(
            self._handle,
            self._select_timeout(timeout),
            _convert_elements(conditions, Condition),
            _convert_elements(operations, Operation),
        )
        commit = CommitResult(Token(*token), [result for result in results if type(result) is int])
        commit.results = [Transfer(*result) if isinstance(result, tuple) else result for result in results]
        return commit

    def put(
        self,
        key: Key,
        value: Value,
        *,
        lease_id: int | None = None,
        ttl: float | None = None,
        timeout: float | None = None,
    ) -> Token:
        """Commit one Operation.put."""
        return self.commit([Operation.put(key, value, lease_id=lease_id, ttl=ttl)], timeout=timeout).token

    def delete(self, *keys: Key, timeout: float | None = None) -> Token:
        """Delete keys in one commit. Deleting an absent key succeeds."""
        return self.commit(map(Operation.delete, keys), timeout=timeout).token

    def _delete_key(self, key: Key, timeout: float) -> bool:
        """Delete key, and return whether it existed."""
        return _native.delete_key(self._handle, timeout, key)

    def delete_prefix(self, prefix: Key, *, raw: bool = False, timeout: float | None = None) -> Token:
        """Commit one Operation.delete_prefix."""
        return self.commit([Operation.delete_prefix(prefix, raw=raw)], timeout=timeout).token

    def add(self, key: Key, delta: int, *, timeout: float | None = None) -> int:
        """Commit one Operation.add, and return the sum."""
        delta = convert_integer("delta", delta, INT64_RANGE)
        return _native.add(self._handle, self._select_timeout(timeout), key, delta)

    def append(self, key: Key, value: Value, *, timeout: float | None = None) -> Token:
        """Commit one Operation.append."""
        return self.commit([Operation.append(key, value)], timeout=timeout).token

    def put_sequential(
        self,
        prefix: Key,
        value: Value,
        *,
        lease_id: int | None = None,
        ttl: float | None = None,
        timeout: float | None = None,
    ) -> bytes:
        """Commit one Operation.put_sequential, and return the new key."""
        operation = Operation.put_sequential(prefix, value, lease_id=lease_id, ttl=ttl)
        return cast(bytes, self.commit([operation], timeout=timeout).results[0])

    def move(
        self,
        source: Key,
        destination: Key,
        *,
        limit: int | None = None,
        overwrite: bool = False,
        timeout: float | None = None,
    ) -> Transfer:
        """Commit one Operation.move."""
        operation = Operation.move(source, destination, limit=limit, overwrite=overwrite)
        return cast(Transfer, self.commit([operation], timeout=timeout).results[0])

    def copy(
        self,
        source: Key,
        destination: Key,
        *,
        limit: int | None = None,
        overwrite: bool = False,
        timeout: float | None = None,
    ) -> Transfer:
        """Commit one Operation.copy."""
        operation = Operation.copy(source, destination, limit=limit, overwrite=overwrite)
        return cast(Transfer, self.commit([operation], timeout=timeout).results[0])

    def get(self, key: Key, freshness: Freshness = SESSION, *, timeout: float | None = None) -> Entry:
        """Read key, or raise NotFoundError."""
        return _native.get(self._handle, self._select_timeout(timeout), freshness, key, False)[0]

    def get_many(
        self, keys: Iterable[Key], freshness: Freshness = SESSION, *, timeout: float | None = None
    ) -> builtins.list[Entry]:
        """Return an entry for each key, from one snapshot. See Entry.found."""
        return _native.get_many(self._handle, self._select_timeout(timeout), freshness, _convert_keys(keys))

    def get_values(
        self, keys: Iterable[Key], freshness: Freshness = SESSION, *, timeout: float | None = None
    ) -> builtins.list[bytes | None]:
        """Like get_many, but faster: return only each value, or None for an absent key."""
        return _native.get_values(self._handle, self._select_timeout(timeout), freshness, _convert_keys(keys))

    def list(
        self,
        prefix: Key,
        freshness: Freshness = SESSION,
        *,
        start: Key | None = None,
        end: Key | None = None,
        limit: int | None = None,
        reverse: bool = False,
        one_level: bool = False,
        keys_only: bool = False,
        timeout: float | None = None,
    ) -> builtins.list[Entry]:
        """Return the keys that start with prefix, in order and from one snapshot.

        start and end are whole keys. end is excluded, also with reverse. limit bounds the number of entries.
        """
        timeout, key_range = self._select_timeout(timeout), _convert_range(start, end, limit)
        return _native.list_prefix(self._handle, timeout, freshness, prefix, key_range, one_level, keys_only, reverse)

    def count(
        self,
        prefix: Key,
        freshness: Freshness = SESSION,
        *,
        start: Key | None = None,
        end: Key | None = None,
        limit: int | None = None,
        timeout: float | None = None,
    ) -> int:
        """Return the number of keys that list would return, in logarithmic time."""
        key_range = _convert_range(start, end, limit)
        return _native.count_keys(self._handle, self._select_timeout(timeout), freshness, prefix, key_range)

    def wait_for_key(self, key: Key, freshness: Freshness = SESSION, *, timeout: float | None = None) -> Entry:
        """Read key once it is present."""
        return _native.get(self._handle, self._select_timeout(timeout), freshness, key, True)[0]

    def wait_for_version(self, token: Token | str, *, timeout: float | None = None) -> None:
        """Wait until the broker has a snapshot at least as new as token."""
        self.get_values([], Freshness.at_least(token), timeout=timeout)

    def barrier(self, name: Key, rank: int, size: int, *, timeout: float | None = None) -> Token:
        """Wait for ranks 0 to size-1, or raise BarrierAbortedError. The token covers their earlier writes."""
        return self._open_fence(name, rank, size, (), timeout).wait_for_result().result

    def fence(
        self, name: Key, rank: int, size: int, operations: Iterable[Operation], *, timeout: float | None = None
    ) -> Token:
        """Commit operations and then call barrier, normally in one request. The writes apply at most once.

        See Error.are_writes_applied. Another fence would write again, so barrier is the call that resumes the round.
        """
        return self._open_fence(name, rank, size, operations, timeout).wait_for_result().result

    def allgather(
        self, name: Key, rank: int, size: int, value: Value, *, timeout: float | None = None
    ) -> builtins.list[bytes]:
        """Return the values of ranks 0 to size-1, in rank order. It is also a barrier, and leaves no keys.

        After an error, the next call for name and rank resumes the round, and should pass the same value.
        """
        return self._open_allgather(name, rank, size, value, timeout).wait_for_result().result

    def _open_fence(
        self, name: Key, rank: int, size: int, operations: Iterable[Operation], timeout: float | None
    ) -> RoundCall[Token]:
        writes = _convert_elements(operations, Operation)
        rank, size = convert_integer("rank", rank, INT32_RANGE), convert_integer("size", size, INT32_RANGE)
        handle = _native.open_round_call(self._handle, name, rank, False)
        return RoundCall(handle, _native.fence, self._select_timeout(timeout), size, writes)

    def _open_allgather(
        self, name: Key, rank: int, size: int, value: Value, timeout: float | None
    ) -> RoundCall[builtins.list[bytes]]:
        rank, size = convert_integer("rank", rank, INT32_RANGE), convert_integer("size", size, INT32_RANGE)
        handle = _native.open_round_call(self._handle, name, rank, True)
        return RoundCall(handle, _native.allgather, self._select_timeout(timeout), size, convert_value(value))

    def watch(self, key: Key, freshness: Freshness = SESSION) -> Watch:
        """Yield the state of key, then its changes. With Freshness.exactly(token), yield only changes after token."""
        return Watch(_native.open_watch(self._handle, self._timeout, freshness, key, False))

    def watch_prefix(self, prefix: Key, freshness: Freshness = SESSION) -> Watch:
        """Like watch, for the keys that start with prefix."""
        return Watch(_native.open_watch(self._handle, self._timeout, freshness, prefix, True))

    def follow(self, key: Key, offset: int = 0, freshness: Freshness = SESSION) -> Follower:
        """Yield the bytes of an appended value from offset on, then those of later appends. Offset 0 waits for the key.

        The follower raises NotFoundError when key is deleted, and ValueReplacedError when an earlier byte changes.
        """
        offset = convert_integer("offset", offset, range(sys.maxsize))
        return Follower(_native.follow(self._handle, self._timeout, freshness, key, offset))

    def follow_sequence(self, prefix: Key, after_key: Key = b"", freshness: Freshness = SESSION) -> Follower:
        """Yield the sequential keys under prefix that are above after_key, in order, and then wait for new ones."""
        return Follower(_native.follow_sequence(self._handle, self._timeout, freshness, prefix, after_key))

    def grant_lease(self, ttl: float, *, timeout: float | None = None) -> Lease:
        """Create and renew a lease that ends when it was not renewed for ttl seconds."""
        return Lease(
            _native.grant_lease(self._handle, self._select_timeout(timeout), convert_ttl(ttl)), self.revoke_lease
        )

    def resume_lease(self, lease_id: int, *, timeout: float | None = None) -> Lease:
        """Start to renew an existing lease, or raise LeaseExpiredError."""
        lease_id = convert_lease_id(lease_id)
        return Lease(_native.resume_lease(self._handle, self._select_timeout(timeout), lease_id), self.revoke_lease)

    def revoke_lease(self, lease_id: int, *, timeout: float | None = None) -> Token:
        """End a lease, and delete its keys in one commit."""
        lease_id = convert_lease_id(lease_id)
        return Token(*_native.revoke_lease(self._handle, self._select_timeout(timeout), lease_id))

    def lock(self, name: Key, lease: Lease, *, timeout: float | None = None) -> Lock:
        """Wait for a lock, which lasts until it is unlocked or lease ends. Contenders get it in order."""
        if not isinstance(lease, Lease):
            raise TypeError(f"lease has type {type(lease)}: expected rootcast.Lease")
        await_removals_at_exit(os.getpid())
        acquired: dict[None, tuple[bytes, int]] = {}
        arguments = self._handle, self._select_timeout(timeout), name, lease._get_handle()
        try:
            return Lock(*call_once(acquired, None, _native.lock, *arguments), lease, self._unlock_key)
        except BaseException:
            if acquired:  # A signal handler has raised.
                Lock(*acquired[None], lease, self._unlock_key)._abandon()
            raise

    def _unlock_key(self, key: bytes, timeout: float | None) -> Token:
        await_removals_at_exit(os.getpid())
        return Token(*_native.unlock(self._handle, self._select_timeout(timeout), key))


class Client:
    """Connections to brokers. Threads and forked children may share it."""

    def __init__(self, endpoint: str | os.PathLike[str] | None = None, *, timeout: float = 60) -> None:
        """Connect to the path of a broker's Unix socket, by default $ROOTCAST_ENDPOINT. Commas separate fallbacks.

        timeout, in seconds, applies to this call and is the default of every session's calls.
        """
        self._handle = _native.dial(None if endpoint is None else os.fspath(endpoint), timeout)
        self._timeout = timeout

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def new_session(self) -> Session:
        """Return a session without a token, which reads at LATEST until it has one."""
        return Session(_native.new_session(self._handle), self._timeout)

    def close(self) -> None:
        """Make current and later calls raise ClosedError, or OutcomeUnknownError for a commit that was sent.

        It first waits, for at most 30 s, until unfinished or failed lock and unlock calls have deleted their keys.
        """
        _native.close_client(self._handle)
