"""The calls of rootcast.Session as coroutines. Start with (await connect()).new_session().

A canceled call ends its request before it raises CancelledError. The outcome of a canceled write is unknown.
"""

import contextlib
import functools
import math
import os
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from typing import Any, Concatenate, ParamSpec, TypeVar

from . import _lease, _lock, _session, _watch
from ._errors import Error, InvalidArgumentError, OverloadedError
from ._token import Token
from ._types import SESSION, Entry, Freshness, Key, Operation, Value
from ._watch import WatchBatch
from ._workers import WorkerPool

__all__ = ["Client", "Follower", "Lease", "Lock", "Session", "Watch", "connect"]

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")

_MIN_TIMEOUT = 0.001  # seconds


class _Stream(AsyncIterator[_Result]):
    def __init__(self, stream: _watch.Stream[_Result], workers: WorkerPool) -> None:
        self._stream = stream
        self._workers = workers
        self._has_reader = False

    async def _read_element(self, timeout: float = math.inf) -> _Result:
        if self._has_reader:
            raise InvalidArgumentError("another task is reading the watch or follower")
        self._has_reader = True
        try:
            # The stream keeps the result, so a cancellation cannot lose it.
            if not self._stream._unreturned_results:
                await self._workers.run_call(functools.partial(self._stream._fetch_result, timeout))
            return next(self._stream)
        finally:
            self._has_reader = False

    __anext__ = _read_element


class Watch(_Stream[WatchBatch]):
    """A rootcast.Watch for async for."""

    async def read_batch(self, timeout: float = math.inf) -> WatchBatch:
        """Wait for the next batch. A timeout or a cancellation loses no change."""
        return await self._read_element(timeout)


class Follower(_Stream[Entry]):
    """A rootcast.Follower for async for."""

    async def read_entry(self, timeout: float = math.inf) -> Entry:
        """Wait for the next entry. A timeout or a cancellation loses none."""
        return await self._read_element(timeout)


class Lease:
    """A rootcast.Lease, whose renewals do not depend on the event loop. An async with block revokes it."""

    def __init__(self, lease: _lease.Lease, workers: WorkerPool) -> None:
        self.id = lease.id
        self._lease = lease
        self._workers = workers

    async def __aenter__(self) -> "Lease":
        return self

    async def __aexit__(self, *_: object) -> None:
        # sys.exit in a forked child also leaves the block.
        if os.getpid() == self._lease._process_id:
            await self._workers.run_call(self._lease.revoke, is_cancelable=False)

    def check(self) -> None:
        """Raise an Error unless the lease is being renewed and cannot have expired."""
        self._lease.check()

    async def close(self) -> None:
        """Like rootcast.Lease.close."""
        await self._workers.run_call(self._lease.close)

    async def revoke(self) -> Token:
        """End the lease, and delete its keys in one commit."""
        return await self._workers.run_call(self._lease.revoke)


class Lock:
    """A held rootcast.Lock. An async with block unlocks it."""

    def __init__(self, lock: _lock.Lock, workers: WorkerPool) -> None:
        self.key = lock.key
        self.fencing_token = lock.fencing_token
        self.condition = lock.condition
        self._lock = lock
        self._workers = workers

    async def __aenter__(self) -> "Lock":
        return self

    async def __aexit__(self, *_: object) -> None:
        if os.getpid() == self._lock._process_id:
            await self._release(self._lock.unlock, is_cancelable=False)

    async def unlock(self, *, timeout: float | None = None) -> Token:
        """Release the lock. After an error or a cancellation the release continues in the background."""
        return await self._release(functools.partial(self._lock.unlock, timeout=timeout), is_cancelable=True)

    async def _release(self, function: Callable[[], _Result], *, is_cancelable: bool) -> _Result:
        try:
            return await self._workers.run_call(function, is_cancelable=is_cancelable)
        except OverloadedError:
            # Without a worker, function has not run.
            with contextlib.suppress(Error):
                self._lock.unlock(timeout=_MIN_TIMEOUT)
            raise


def _wrap_method(
    method: Callable[Concatenate[_session.Session, _Parameters], _Result],
) -> Callable[Concatenate["Session", _Parameters], Coroutine[Any, Any, _Result]]:
    """Return the coroutine function for a method whose result a cancellation may discard."""

    async def run_method(
        session: "Session", /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs
    ) -> _Result:
        return await session._workers.run_call(lambda: method(session._session, *arguments, **keywords))

    functools.update_wrapper(run_method, method)
    return run_method


class Session:
    """A rootcast.Session whose calls are coroutines. Tasks may share it."""

    def __init__(self, session: _session.Session, workers: WorkerPool) -> None:
        self._session = session
        self._workers = workers

    @property
    def token(self) -> Token:
        """The newest snapshot that the session wrote, read or observed."""
        return self._session.token

    def observe(self, token: Token | str) -> None:
        """Make later reads at least as new as token."""
        self._session.observe(token)

    async def barrier(self, name: Key, rank: int, size: int, *, timeout: float | None = None) -> Token:
        """Like rootcast.Session.barrier. A cancellation withdraws the rank, and the next call resumes the round."""
        return await self.fence(name, rank, size, (), timeout=timeout)

    async def fence(
        self, name: Key, rank: int, size: int, operations: Iterable[Operation], *, timeout: float | None = None
    ) -> Token:
        """Like rootcast.Session.fence. After a cancellation, the writes were applied once or not at all."""
        call = self._session._open_fence(name, rank, size, operations, timeout)
        return (await self._workers.run_call(call.wait_for_result)).result

    async def allgather(
        self, name: Key, rank: int, size: int, value: Value, *, timeout: float | None = None
    ) -> list[bytes]:
        """Like rootcast.Session.allgather. A cancellation withdraws the rank, and the next call resumes the round."""
        call = self._session._open_allgather(name, rank, size, value, timeout)
        return (await self._workers.run_call(call.wait_for_result)).result

    def watch(self, key: Key, freshness: Freshness = SESSION) -> Watch:
        """Like rootcast.Session.watch."""
        return Watch(self._session.watch(key, freshness), self._workers)

    def watch_prefix(self, prefix: Key, freshness: Freshness = SESSION) -> Watch:
        """Like rootcast.Session.watch_prefix."""
        return Watch(self._session.watch_prefix(prefix, freshness), self._workers)

    def follow(self, key: Key, offset: int = 0, freshness: Freshness = SESSION) -> Follower:
        """Like rootcast.Session.follow."""
        return Follower(self._session.follow(key, offset, freshness), self._workers)

    def follow_sequence(self, prefix: Key, after_key: Key = b"", freshness: Freshness = SESSION) -> Follower:
        """Like rootcast.Session.follow_sequence."""
        return Follower(self._session.follow_sequence(prefix, after_key, freshness), self._workers)

    async def grant_lease(self, ttl: float, *, timeout: float | None = None) -> Lease:
        """Like rootcast.Session.grant_lease. The lease of a canceled call has no keys, and expires."""
        return await self._start_lease(functools.partial(self._session.grant_lease, ttl, timeout=timeout))

    async def resume_lease(self, lease_id: int, *, timeout: float | None = None) -> Lease:
        """Like rootcast.Session.resume_lease."""
        return await self._start_lease(functools.partial(self._session.resume_lease, lease_id, timeout=timeout))

    async def _start_lease(self, function: Callable[[], _lease.Lease]) -> Lease:
        return Lease(await self._workers.run_call(function, keep_result=_lease.Lease.close), self._workers)

    async def lock(self, name: Key, lease: Lease, *, timeout: float | None = None) -> Lock:
        """Like rootcast.Session.lock. A canceled call leaves the queue."""
        if not isinstance(lease, Lease):
            raise TypeError(f"lease has type {type(lease)}: expected rootcast.asyncio.Lease")
        unreturned_locks: list[_lock.Lock] = []
        acquire = functools.partial(self._session.lock, name, lease._lease, timeout=timeout)
        try:
            return Lock(await self._workers.run_call(acquire, keep_result=unreturned_locks.append), self._workers)
        finally:
            for lock in unreturned_locks:
                await Lock(lock, self._workers)._release(lock._abandon, is_cancelable=False)

    commit = _wrap_method(_session.Session.commit)
    put = _wrap_method(_session.Session.put)
    delete = _wrap_method(_session.Session.delete)
    delete_prefix = _wrap_method(_session.Session.delete_prefix)
    add = _wrap_method(_session.Session.add)
    append = _wrap_method(_session.Session.append)
    put_sequential = _wrap_method(_session.Session.put_sequential)
    move = _wrap_method(_session.Session.move)
    copy = _wrap_method(_session.Session.copy)
    revoke_lease = _wrap_method(_session.Session.revoke_lease)
    get = _wrap_method(_session.Session.get)
    get_many = _wrap_method(_session.Session.get_many)
    get_values = _wrap_method(_session.Session.get_values)
    count = _wrap_method(_session.Session.count)
    wait_for_key = _wrap_method(_session.Session.wait_for_key)
    wait_for_version = _wrap_method(_session.Session.wait_for_version)
    list = _wrap_method(_session.Session.list)  # last, because it hides the built-in type from later annotations


class Client:
    """Connections to brokers. It is the result of connect, and an async with block closes it."""

    def __init__(self, client: _session.Client, workers: WorkerPool) -> None:
        self._client = client
        self._workers = workers

    async def __aenter__(self) -> "Client":
        return self

    async def __aexit__(self, *_: object) -> None:
        try:
            await self._workers.run_call(self._client.close, is_cancelable=False)
        except OverloadedError:
            pass  # Without a worker, the next call blocks the loop instead.
        finally:
            self.close()

    def new_session(self) -> Session:
        """Return a session without a token, which reads at LATEST until it has one."""
        return Session(self._client.new_session(), self._workers)

    def close(self) -> None:
        """Like rootcast.Client.close. Its wait for the keys of locks blocks the loop, unlike that of an async with."""
        self._client.close()
        self._workers.close()


async def connect(endpoint: str | os.PathLike[str] | None = None, *, timeout: float = 60) -> Client:
    """Return a connected client. The arguments are those of rootcast.Client."""
    workers = WorkerPool()
    return Client(await workers.run_call(functools.partial(_session.Client, endpoint, timeout=timeout)), workers)
