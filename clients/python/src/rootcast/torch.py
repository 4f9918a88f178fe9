"""A torch.distributed.Store. Importing this module also registers init_method="rootcast://PREFIX"."""

import contextlib
import functools
import math
import os
import re
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import timedelta
from typing import ParamSpec, TypeVar, cast
from urllib.parse import parse_qsl, urlparse

import torch.distributed as dist

from ._errors import BarrierAbortedError, ConditionFailedError, Error, InvalidArgumentError, RetryableError
from ._session import Client
from ._torch_queue import (
    MIN_REQUEST_SECONDS,
    QUEUE_MARKER,
    Queue,
    UnreturnedElement,
    format_length_key,
    get_remaining_seconds,
    is_queue_key,
    parse_length,
)
from ._types import INT64_RANGE, LATEST, Condition, Freshness, Key, Operation

PREFIX_VARIABLE = "ROOTCAST_TORCH_PREFIX"
# Under this prefix, a torchrun agent keeps its workers' prefix in the key of its run ID.
AGENT_PREFIX_VARIABLE = "ROOTCAST_TORCH_AGENT_PREFIX"
_MAX_READ_KEYS = 10_000
_MAX_KEY_BYTES = 1024
# How often Store.wait checks whether a missing key has become a queue, and Store.barrier reads its count.
_POLL_SECONDS = 1.0
# How long the ranks that a barrier released wait for each other to confirm a group's prefix.
_CONFIRMATION_SECONDS = 10.0
# What std::stoll reads of a value in TCPStore.add.
_LEADING_INTEGER = re.compile(rb"\s*([+-]?)0*(\d{1,19})(?!\d)")

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")

# A process group holds only the C++ base of a store, whose methods fail once the Python object is freed.
_stores: list["Store"] = []
_shared_clients: dict[str | None, Client] = {}


def _translate_errors(method: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Make method raise the exception that PyTorch handles."""

    @functools.wraps(method)
    def call_method(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> _Result:
        try:
            return method(*arguments, **keywords)
        except Error as error:
            raise dist.DistStoreError(f"rootcast.torch.Store.{method.__name__}: {error}") from error

    return call_method


def _get_shared_client(endpoint: str | None, seconds: float) -> Client:
    if endpoint not in _shared_clients:
        try:
            _shared_clients[endpoint] = Client(endpoint, timeout=max(seconds, MIN_REQUEST_SECONDS))
        except Error as error:
            raise dist.DistStoreError(f"rootcast.torch.Store: {error}") from error
    return _shared_clients[endpoint]


def _encode_value(value: str | bytes) -> bytes:
    return value.encode() if isinstance(value, str) else value


def _convert_timeout(timeout: timedelta) -> float:
    return timeout.total_seconds() or math.inf  # zero is PyTorch's "no timeout"


def _build_wait_error(full_key: bytes, seconds: float, cause: RetryableError) -> dist.DistStoreError:
    return dist.DistStoreError(f"wait timeout after {seconds:g} s for key {full_key!r}: {cause}")


def _raise_if_expired(deadline: float, seconds: float) -> None:
    """End the retries of a call that conflicts with other writes. seconds is the timeout that gave deadline."""
    if time.monotonic() >= deadline + max(MIN_REQUEST_SECONDS - seconds, 0):
        raise dist.DistStoreError(f"timeout after {seconds:g} s: other clients kept changing the call's keys")


class Store(dist.Store):
    """The keys under a prefix. As in a TCPStore, every read sees every write that has returned."""

    def __init__(
        self, prefix: str, endpoint: str | Client | None = None, timeout: timedelta = timedelta(seconds=300)
    ) -> None:
        """Use a new prefix for each attempt of a job. endpoint defaults to $ROOTCAST_ENDPOINT."""
        if not isinstance(prefix, str) or not prefix.endswith("/") or "" in prefix.split("/")[:-1]:
            raise InvalidArgumentError(
                f'prefix is {prefix!r}: expected a str that ends in "/" and has no empty component'
            )
        super().__init__()
        self.set_timeout(timeout)
        self.prefix, self._encoded_prefix = prefix, prefix.encode()
        if endpoint is None:
            endpoint = os.environ.get("ROOTCAST_ENDPOINT")
        self._client = endpoint if isinstance(endpoint, Client) else _get_shared_client(endpoint, self._get_seconds())
        self._session = self._client.new_session()
        self._unreturned_by_queue: dict[bytes, deque[UnreturnedElement]] = {}
        _stores.append(self)

    def _get_timeout(self) -> timedelta:
        timeout: timedelta = self.timeout  # type: ignore[attr-defined]  # PyTorch's stub omits the property.
        return timeout

    def _get_seconds(self) -> float:
        return _convert_timeout(self._get_timeout())

    def _get_request_seconds(self) -> float:
        """Return the timeout of a request that waits for no other client."""
        return max(self._get_seconds(), MIN_REQUEST_SECONDS)

    def _commit_if(self, condition: Condition, operation: Operation) -> bool:
        try:
            self._session.commit([operation], [condition], timeout=self._get_request_seconds())
        except ConditionFailedError:
            return False
        return True

    def _encode_keys(self, keys: Iterable[Key]) -> list[bytes]:
        if isinstance(keys, Key):
            raise TypeError(f"keys is {keys!r}: expected a list of keys")
        return [self._encoded_prefix + key.encode() if isinstance(key, str) else self._encode_key(key) for key in keys]

    def _encode_key(self, key: Key) -> bytes:
        if isinstance(key, str):
            return self._encoded_prefix + key.encode()
        if is_queue_key(key):
            raise InvalidArgumentError(f"key is {key!r}: components that start with {QUEUE_MARKER!r} are reserved")
        return self._encoded_prefix + key

    def _format_length_keys(self, full_keys: list[bytes]) -> list[bytes]:
        """Return the length key of each key's queue, or none if the store's prefix is too long for queues."""
        prefix = self._encoded_prefix
        length_keys = [format_length_key(prefix, key.removeprefix(prefix)) for key in full_keys]
        return length_keys if length_keys and len(length_keys[0]) <= _MAX_KEY_BYTES else []

    def _get_queue(self, key: Key) -> Queue:
        return Queue(self._session, self._encoded_prefix, _encode_value(key))

    def _read_full_keys(self, full_keys: Sequence[bytes], seconds: float) -> list[bytes | None]:
        values = []
        for start in range(0, len(full_keys), _MAX_READ_KEYS):
            batch = full_keys[start : start + _MAX_READ_KEYS]
            values += self._session.get_values(batch, LATEST, timeout=max(seconds, MIN_REQUEST_SECONDS))
        return values

    def _read_snapshot(self, full_keys: Sequence[bytes], seconds: float) -> list[bytes | None]:
        """Like _read_full_keys, but all values come from one snapshot. A None may come from a later one.

        If keys beyond the first batch are being written, this pins the snapshot. A user has few pins, so a caller with
        several batches first makes sure that its keys exist.
        """
        if len(full_keys) <= _MAX_READ_KEYS:
            return self._read_full_keys(full_keys, seconds)
        read_entries = functools.partial(self._session.get_many, timeout=max(seconds, MIN_REQUEST_SECONDS))
        entries = read_entries(full_keys[:_MAX_READ_KEYS], LATEST)
        snapshot = entries[0].snapshot
        while batch := full_keys[len(entries) : len(entries) + _MAX_READ_KEYS]:
            batch_entries = read_entries(batch, Freshness.at_least(snapshot))
            has_changed = any(entry.modified_version > snapshot.version for entry in batch_entries)
            entries += read_entries(batch, Freshness.exactly(snapshot)) if has_changed else batch_entries
        return [entry.value if entry.found else None for entry in entries]

    def _was_queue_used(self, length_key: bytes, length: bytes | None, start_version: float, seconds: float) -> bool:
        """Return whether a queue has an element, or had one after start_version. length is the value of length_key."""
        if length is None or parse_length(length) or start_version == math.inf:
            return parse_length(length) > 0
        return self._session.get(length_key, timeout=max(seconds, MIN_REQUEST_SECONDS)).modified_version > start_version

    def _read_values(
        self,
        full_keys: list[bytes],
        length_keys: list[bytes],
        seconds: float,
        *,
        queues_since: float = math.inf,
        is_atomic: bool = False,
    ) -> list[bytes | None]:
        """With length_keys, an absent key has the value b"" if _was_queue_used since the version queues_since."""
        values = (self._read_snapshot if is_atomic else self._read_full_keys)(full_keys + length_keys, seconds)
        for index, length_key in enumerate(length_keys):
            length = values[len(full_keys) + index]
            if values[index] is None and self._was_queue_used(length_key, length, queues_since, seconds):
                values[index] = b""
        return values[: len(full_keys)]

    def _was_key_written(self, full_key: bytes, start_version: int) -> bool:
        """Return True only if a key that was absent at start_version has been written since. It costs a commit."""
        # The condition also fails if the store cannot tell, and then so does that on a sibling which nobody writes.
        conditions = [Condition.unchanged_since(key, start_version) for key in (full_key + QUEUE_MARKER, full_key)]
        no_change = Operation.delete(self._encoded_prefix + QUEUE_MARKER)
        try:
            self._session.commit([no_change], conditions, timeout=MIN_REQUEST_SECONDS)
        except Error as error:
            return isinstance(error, ConditionFailedError) and error.index == 1
        return False

    def _wait_for_value(self, full_key: bytes, length_key: bytes | None, deadline: float, start_version: int) -> bytes:
        """Poll only for full_key, and mostly the broker: thousands of ranks may wait for thousands of keys."""
        if length_key is None:
            return self._session.wait_for_key(full_key, timeout=get_remaining_seconds(deadline)).value
        poll_count = 0
        while True:
            remaining = get_remaining_seconds(deadline)
            try:
                return self._session.wait_for_key(full_key, timeout=min(remaining, _POLL_SECONDS)).value
            except RetryableError:
                seconds = max(get_remaining_seconds(deadline), MIN_REQUEST_SECONDS)
                value, length = self._session.get_values([full_key, length_key], timeout=seconds)
                if value is not None or self._was_queue_used(length_key, length, start_version, seconds):
                    return value or b""
                poll_count, is_last_poll = poll_count + 1, remaining <= _POLL_SECONDS
                if (is_last_poll or poll_count.bit_count() == 1) and self._was_key_written(full_key, start_version):
                    return b""
                if is_last_poll:
                    raise

    def _fill_missing_values(
        self,
        full_keys: list[bytes],
        length_keys: list[bytes],
        values: list[bytes | None],
        deadline: float,
        seconds: float,
    ) -> None:
        """Wait for each key whose element of values is None, and store its value there."""
        # As in a TCPStore, a write or a push from now on counts even if it is deleted or popped before the next poll.
        version = self._session.token.version
        while missing := [index for index, value in enumerate(values) if value is None]:
            # Later keys tend to be written later, so few waits are needed.
            last_index = missing.pop()
            length_key = length_keys[last_index] if length_keys else None
            try:
                values[last_index] = self._wait_for_value(full_keys[last_index], length_key, deadline, version)
            except RetryableError as error:
                raise _build_wait_error(full_keys[last_index], seconds, error) from error
            if not missing:
                return
            new_values = self._read_values(
                [full_keys[index] for index in missing],
                length_keys and [length_keys[index] for index in missing],
                deadline - time.monotonic(),
                queues_since=version,
            )
            for index, value in zip(missing, new_values, strict=True):
                values[index] = value

    def set(self, key: Key, value: str | bytes) -> None:
        self.multi_set([key], [value])

    @_translate_errors
    def multi_set(self, keys: Iterable[Key], values: Iterable[str | bytes]) -> None:
        keys, values = list(keys), list(values)
        if len(keys) != len(values):
            raise InvalidArgumentError(
                f"multi_set has {len(keys)} keys and {len(values)} values: expected equal counts"
            )
        pairs = zip(keys, values, strict=True)
        if operations := [Operation.put(self._encode_key(key), _encode_value(value)) for key, value in pairs]:
            self._session.commit(operations, timeout=self._get_request_seconds())

    @_translate_errors
    def get(self, key: Key) -> bytes:
        # With a shorter timeout, the read of a present key needs more time than the wait for an absent one.
        if (seconds := self._get_seconds()) < MIN_REQUEST_SECONDS:
            return self.multi_get([key])[0]
        full_key = self._encode_key(key)
        try:
            return self._session.wait_for_key(full_key, LATEST, timeout=seconds).value
        except RetryableError as error:
            raise _build_wait_error(full_key, seconds, error) from error

    @_translate_errors
    def multi_get(self, keys: Iterable[Key]) -> list[bytes]:
        """Wait until one snapshot has all keys, and return their values in it."""
        full_keys, seconds = self._encode_keys(keys), self._get_seconds()
        deadline = time.monotonic() + seconds
        values = self._read_full_keys(full_keys, seconds)
        is_complete = len(full_keys) <= _MAX_READ_KEYS and None not in values
        while not is_complete:
            self._fill_missing_values(full_keys, [], values, deadline, seconds)
            if len(full_keys) > 1:
                values = self._read_snapshot(full_keys, deadline - time.monotonic())
            if not (is_complete := None not in values):
                _raise_if_expired(deadline, seconds)
        return cast(list[bytes], values)

    @_translate_errors
    def wait(self, keys: Iterable[Key], timeout: timedelta | None = None) -> None:
        full_keys = self._encode_keys(keys)
        seconds = self._get_seconds() if timeout is None else _convert_timeout(timeout)
        deadline, length_keys = time.monotonic() + seconds, self._format_length_keys(full_keys)
        values = self._read_values(full_keys, length_keys, seconds)
        self._fill_missing_values(full_keys, length_keys, values, deadline, seconds)

    @_translate_errors
    def check(self, keys: Iterable[Key]) -> bool:
        full_keys = self._encode_keys(keys)
        length_keys = self._format_length_keys(full_keys)
        read_values = functools.partial(self._read_values, full_keys, length_keys, self._get_seconds())
        is_one_batch = len(full_keys) + len(length_keys) <= _MAX_READ_KEYS
        return None not in read_values() and (is_one_batch or None not in read_values(is_atomic=True))

    @_translate_errors
    def add(self, key: Key, value: int) -> int:
        full_key, seconds = self._encode_key(key), self._get_seconds()
        deadline = time.monotonic() + seconds
        while True:
            try:
                return self._session.add(full_key, value, timeout=self._get_request_seconds())
            except InvalidArgumentError:
                # The store adds only to a value that is an integer and nothing else.
                [current] = self._read_full_keys([full_key], seconds)
                match = _LEADING_INTEGER.match(b"0" if current is None else current)
                if not match or (total := int(match[1] + match[2]) + value) not in INT64_RANGE:
                    raise
            condition = Condition.absent(full_key) if current is None else Condition.value_equals(full_key, current)
            if self._commit_if(condition, Operation.put(full_key, b"%d" % total)):
                return total
            _raise_if_expired(deadline, seconds)

    @_translate_errors
    def append(self, key: Key, value: str | bytes) -> None:
        self._session.append(self._encode_key(key), _encode_value(value), timeout=self._get_request_seconds())

    @_translate_errors
    def compare_set(self, key: Key, expected_value: str | bytes, desired_value: str | bytes) -> bytes:
        """Return the key's value afterwards, or expected_value if it stays absent. "" also matches an absent key."""
        full_key = self._encode_key(key)
        expected, desired = _encode_value(expected_value), _encode_value(desired_value)
        current, deadline = expected or None, time.monotonic() + self._get_seconds()
        while (current or b"") == expected:
            _raise_if_expired(deadline, self._get_seconds())
            condition = Condition.absent(full_key) if current is None else Condition.value_equals(full_key, expected)
            if self._commit_if(condition, Operation.put(full_key, desired)):
                return desired
            [current] = self._read_full_keys([full_key], self._get_seconds())
        return expected if current is None else current

    @_translate_errors
    def delete_key(self, key: Key) -> bool:
        return self._session._delete_key(self._encode_key(key), self._get_request_seconds())

    def _list_value_keys(self) -> list[bytes]:
        entries = self._session.list(self.prefix, LATEST, keys_only=True, timeout=self._get_request_seconds())
        keys = [entry.key.removeprefix(self._encoded_prefix) for entry in entries]
        return [key for key in keys if not is_queue_key(key)]

    @_translate_errors
    def list_keys(self) -> list[str]:
        return [key.decode() for key in self._list_value_keys()]

    @_translate_errors
    def num_keys(self) -> int:
        return len(self._list_value_keys())

    @_translate_errors
    def queue_push(self, key: Key, value: str | bytes) -> None:
        self._get_queue(key).push_element(_encode_value(value), self._get_request_seconds())

    @_translate_errors
    def queue_pop(self, key: Key, block: bool = True) -> bytes:
        queue = self._get_queue(key)
        unreturned = self._unreturned_by_queue.setdefault(queue.length_key, deque())
        try:
            element = queue.pop_element(block, self._get_seconds(), unreturned)
        except TimeoutError as error:
            raise dist.DistStoreError(f"queue {key!r} under prefix {self.prefix!r}: {error}") from error
        if element is None:
            raise dist.QueueEmptyError(f"queue {key!r} under prefix {self.prefix!r} is empty")
        return element

    @_translate_errors
    def queue_len(self, key: Key) -> int:
        return parse_length(self._read_full_keys([self._get_queue(key).length_key], self._get_seconds())[0])

    @_translate_errors
    def barrier(self, key: Key, world_size: int, timeout: timedelta | None = None) -> None:
        """Add 1 to key, and wait until it is at least world_size, as a TCPStore does."""
        seconds = self._get_seconds() if timeout is None else _convert_timeout(timeout)
        deadline, request_seconds = time.monotonic() + seconds, max(seconds, MIN_REQUEST_SECONDS)
        token, [count] = self._session.commit([Operation.add(self._encode_key(key), 1)], timeout=request_seconds)
        # Watching the count would wake every rank for each arrival.
        release_key = b"%s.%d" % (self._get_queue(key).length_key, world_size)
        if count >= world_size:
            # The value is the version of the add, because this put may be delayed beyond a reset of key.
            self._session.put(release_key, b"%d" % token.version, timeout=request_seconds)
            return
        watch = self._session.watch(release_key)
        while True:
            remaining = get_remaining_seconds(deadline)
            try:
                entries = watch.read_batch(min(remaining, _POLL_SECONDS)).entries
                if any(int(entry.value or entry.modified_version) >= token.version for entry in entries):
                    return
            except RetryableError as error:
                # No release follows an add that completes the count, or a last rank that dies between its commits.
                with contextlib.suppress(RetryableError, ValueError):
                    [value] = self._session.get_values([self._encode_key(key)], timeout=MIN_REQUEST_SECONDS)
                    if parse_length(value) >= world_size:
                        return
                if remaining <= _POLL_SECONDS:
                    message = f"barrier timeout after {seconds:g} s for key {key!r}: {error}"
                    raise dist.DistStoreError(message) from error

    @_translate_errors
    def _agree_on_group_prefix(self, rank: int, world_size: int) -> str:
        """Every default process group uses the same keys, so each needs a new prefix.

        A barrier gives all ranks one new version, but can count a rank that died with its broker. A second
        barrier, which has that version in its name, counts only the ranks that the first one released.
        """
        name, deadline = f"groups/{world_size}", time.monotonic() + self._get_seconds()
        while True:
            token = self._session.barrier(self.prefix + name, rank, world_size, timeout=get_remaining_seconds(deadline))
            group_name, is_confirmed = f"{self.prefix}{name}/{token.version}", True
            seconds = min(get_remaining_seconds(deadline), _CONFIRMATION_SECONDS)
            try:
                self._session.barrier(group_name, rank, world_size, timeout=seconds)
            except (BarrierAbortedError, RetryableError):
                is_confirmed = False
            # One rank can time out while the others are released, so the first outcome stored holds for all.
            # With a key for each outcome, the commit's result tells which that was.
            keys = f"{group_name}.aborted", f"{group_name}.confirmed"
            is_stored = self._commit_if(
                Condition.absent(keys[not is_confirmed]), Operation.put(keys[is_confirmed], b"")
            )
            if is_stored == is_confirmed:
                return group_name + "/"

    def clone(self) -> "Store":
        return Store(self.prefix, self._client, self._get_timeout())

    def has_extended_api(self) -> bool:
        return True

    # PyTorch's C++ code looks these two methods up by their C++ names.
    deleteKey = delete_key  # noqa: N815
    getNumKeys = num_keys  # noqa: N815


def _read_round_prefix(timeout: timedelta) -> str:
    """Return the prefix of the torchrun agent's current round, or "" without such an agent."""
    agent_prefix = os.environ.get(AGENT_PREFIX_VARIABLE)
    if not agent_prefix:
        return ""
    return Store(agent_prefix, timeout=timeout).get(os.environ["TORCHELASTIC_RUN_ID"]).decode()


def _join_rendezvous(
    url: str, timeout: timedelta = timedelta(seconds=300), **_: object
) -> Iterator[tuple[Store, int, int]]:
    """Take the prefix, rank and world size from url, or else from the environment that torchrun sets."""
    parts = urlparse(url)
    settings = {**dict(parse_qsl(parts.query)), "prefix": parts.netloc + parts.path or _read_round_prefix(timeout)}

    def get_setting(name: str, variable: str) -> str:
        if value := settings.get(name) or os.environ.get(variable):
            return value
        raise ValueError(f"init_method {url!r} has no {name}, and {variable} is not set")

    rank, world_size = int(get_setting("rank", "RANK")), int(get_setting("world_size", "WORLD_SIZE"))
    base = Store(get_setting("prefix", PREFIX_VARIABLE), timeout=timeout)
    yield Store(base._agree_on_group_prefix(rank, world_size), timeout=timeout), rank, world_size


dist.register_rendezvous_handler("rootcast", _join_rendezvous)  # type: ignore[no-untyped-call]
