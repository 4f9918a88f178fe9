"""A torch.distributed.Store. Importing this module also registers init_method="rootcast://PREFIX"."""

import functools
import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from typing import ParamSpec, TypeVar
from urllib.parse import parse_qsl, urlparse

import torch.distributed as dist

from ._errors import ConditionFailedError, Error, InvalidArgumentError, RetryableError
from ._session import Client
from ._types import LATEST, Condition, Operation

PREFIX_VARIABLE = "ROOTCAST_TORCH_PREFIX"
_MAX_READ_KEYS = 10_000
# A short wait must not report a present key as missing because the read itself takes longer.
_MIN_READ_SECONDS = 1.0
_LENGTH_BYTES = 4

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")

# A process group holds only the C++ base of a store, whose methods fail once the Python object is freed.
_stores: list["Store"] = []


@functools.cache
def _get_shared_client(endpoint: str | None) -> Client:
    return Client(endpoint)


def _translate_errors(method: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Make method raise the exception that PyTorch handles."""

    @functools.wraps(method)
    def call_method(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> _Result:
        try:
            return method(*arguments, **keywords)
        except Error as error:
            raise dist.DistStoreError(f"rootcast.torch.Store.{method.__name__}: {error}") from error

    return call_method


def _encode_value(value: str | bytes) -> bytes:
    return value.encode() if isinstance(value, str) else value


def _convert_timeout(timeout: timedelta) -> float:
    return timeout.total_seconds() or math.inf  # zero is PyTorch's "no timeout"


def _find_element_end(queue: bytes, start: int) -> int:
    """A queue is one value, in which a length precedes each element."""
    return start + _LENGTH_BYTES + int.from_bytes(queue[start : start + _LENGTH_BYTES], "little")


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
        self.prefix = prefix
        if endpoint is None:
            endpoint = os.environ.get("ROOTCAST_ENDPOINT")
        self._client = endpoint if isinstance(endpoint, Client) else _get_shared_client(endpoint)
        self._session = self._client.new_session()
        _stores.append(self)

    def _get_timeout(self) -> timedelta:
        timeout: timedelta = self.timeout  # type: ignore[attr-defined]  # PyTorch's stub omits the property.
        return timeout

    def _get_seconds(self) -> float:
        return _convert_timeout(self._get_timeout())

    def _commit_if(self, condition: Condition, operation: Operation) -> bool:
        try:
            self._session.commit([operation], [condition], timeout=self._get_seconds())
        except ConditionFailedError:
            return False
        return True

    def _read_values(self, keys: Sequence[str], seconds: float) -> list[bytes | None]:
        if isinstance(keys, str):
            raise TypeError(f"keys is {keys!r}: expected a list of keys")
        values = []
        for start in range(0, len(keys), _MAX_READ_KEYS):
            full_keys = [self.prefix + key for key in keys[start : start + _MAX_READ_KEYS]]
            values += self._session.get_values(full_keys, LATEST, timeout=max(seconds, _MIN_READ_SECONDS))
        return values

    def _wait_for_values(self, keys: Sequence[str], seconds: float) -> list[bytes]:
        deadline = time.monotonic() + seconds
        values = self._read_values(keys, seconds)
        missing = [index for index, value in enumerate(values) if value is None]
        while missing:
            # Later keys tend to be written later, so few waits are needed.
            last_index = missing.pop()
            key, remaining = self.prefix + keys[last_index], max(deadline - time.monotonic(), 0.001)
            try:
                values[last_index] = self._session.wait_for_key(key, timeout=remaining).value
            except RetryableError as error:
                raise dist.DistStoreError(f"wait timeout after {seconds:g} s for key {key!r}: {error}") from error
            new_values = self._read_values([keys[index] for index in missing], deadline - time.monotonic())
            for index, value in zip(missing, new_values, strict=True):
                values[index] = value
            missing = [index for index in missing if values[index] is None]
        return [value for value in values if value is not None]

    def set(self, key: str, value: str | bytes) -> None:
        self.multi_set([key], [value])

    @_translate_errors
    def multi_set(self, keys: Sequence[str], values: Sequence[str | bytes]) -> None:
        if len(keys) != len(values):
            raise ValueError(f"multi_set has {len(keys)} keys and {len(values)} values: expected equal counts")
        pairs = zip(keys, values, strict=True)
        if operations := [Operation.put(self.prefix + key, _encode_value(value)) for key, value in pairs]:
            self._session.commit(operations, timeout=self._get_seconds())

    def get(self, key: str) -> bytes:
        return self.multi_get([key])[0]

    @_translate_errors
    def multi_get(self, keys: Sequence[str]) -> list[bytes]:
        return self._wait_for_values(keys, self._get_seconds())

    @_translate_errors
    def wait(self, keys: Sequence[str], timeout: timedelta | None = None) -> None:
        self._wait_for_values(keys, self._get_seconds() if timeout is None else _convert_timeout(timeout))

    @_translate_errors
    def check(self, keys: Sequence[str]) -> bool:
        return None not in self._read_values(keys, self._get_seconds())

    @_translate_errors
    def add(self, key: str, value: int) -> int:
        return self._session.add(self.prefix + key, value, timeout=self._get_seconds())

    @_translate_errors
    def append(self, key: str, value: str | bytes) -> None:
        self._session.append(self.prefix + key, _encode_value(value), timeout=self._get_seconds())

    @_translate_errors
    def compare_set(self, key: str, expected_value: str | bytes, desired_value: str | bytes) -> bytes:
        """Return the key's value afterwards, or expected_value if it stays absent. "" also matches an absent key."""
        full_key, expected, desired = self.prefix + key, _encode_value(expected_value), _encode_value(desired_value)
        current = expected or None
        while (current or b"") == expected:
            condition = Condition.absent(full_key) if current is None else Condition.value_equals(full_key, expected)
            if self._commit_if(condition, Operation.put(full_key, desired)):
                return desired
            [current] = self._read_values([key], self._get_seconds())
        return expected if current is None else current

    @_translate_errors
    def delete_key(self, key: str) -> bool:
        while True:
            [entry] = self._session.get_many([self.prefix + key], LATEST, timeout=self._get_seconds())
            condition = Condition.version_equals(entry.key, entry.modified_version)
            if not entry.found or self._commit_if(condition, Operation.delete(entry.key)):
                return entry.found

    @_translate_errors
    def list_keys(self) -> list[str]:
        entries = self._session.list(self.prefix, LATEST, keys_only=True, timeout=self._get_seconds())
        return [entry.key.decode().removeprefix(self.prefix) for entry in entries]

    def num_keys(self) -> int:
        return len(self.list_keys())

    def queue_push(self, key: str, value: str | bytes) -> None:
        element = _encode_value(value)
        self.append(key, len(element).to_bytes(_LENGTH_BYTES, "little") + element)

    @_translate_errors
    def queue_pop(self, key: str, block: bool = True) -> bytes:
        full_key = self.prefix + key
        while True:
            queue = self.get(key) if block else self._read_values([key], self._get_seconds())[0]
            if queue is None:
                raise dist.QueueEmptyError(f"queue {full_key!r} is empty")
            end = _find_element_end(queue, 0)
            operation = Operation.put(full_key, queue[end:]) if end < len(queue) else Operation.delete(full_key)
            if self._commit_if(Condition.value_equals(full_key, queue), operation):
                return queue[_LENGTH_BYTES:end]

    @_translate_errors
    def queue_len(self, key: str) -> int:
        queue = self._read_values([key], self._get_seconds())[0] or b""
        element_count = offset = 0
        while offset < len(queue):
            element_count, offset = element_count + 1, _find_element_end(queue, offset)
        return element_count

    def clone(self) -> "Store":
        return Store(self.prefix, self._client, self._get_timeout())

    def has_extended_api(self) -> bool:
        return True

    # PyTorch's C++ code looks these two methods up by their C++ names.
    deleteKey = delete_key  # noqa: N815
    getNumKeys = num_keys  # noqa: N815


def _join_rendezvous(
    url: str, timeout: timedelta = timedelta(seconds=300), **_: object
) -> Iterator[tuple[Store, int, int]]:
    """Take the prefix, rank and world size from url, or else from the environment that torchrun sets."""
    parts = urlparse(url)
    settings = {**dict(parse_qsl(parts.query)), "prefix": parts.netloc + parts.path}

    def get_setting(name: str, variable: str) -> str:
        if value := settings.get(name) or os.environ.get(variable):
            return value
        raise ValueError(f"init_method {url!r} has no {name}, and {variable} is not set")

    rank, world_size = int(get_setting("rank", "RANK")), int(get_setting("world_size", "WORLD_SIZE"))
    yield Store(get_setting("prefix", PREFIX_VARIABLE), timeout=timeout), rank, world_size


dist.register_rendezvous_handler("rootcast", _join_rendezvous)  # type: ignore[no-untyped-call]
