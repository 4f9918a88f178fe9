"""Watches and followers."""

import math
from abc import abstractmethod
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

from . import _native
from ._errors import InvalidArgumentError
from ._results import call_once
from ._token import Token
from ._types import Entry

_Element = TypeVar("_Element")


class Stream(Iterator[_Element]):
    """Keeps each native result until its last element has been returned."""

    def __init__(self, handle: "_native.StreamHandle") -> None:
        self._handle = handle
        self._unreturned_results: dict[None, _native.Result] = {}
        self._element_index = 0
        self._has_reader = False

    @abstractmethod
    def _build_element(self, result: "_native.Result", index: int) -> tuple[_Element, bool]:
        """Return the element of result at index, and whether it is the last."""

    def _fetch_result(self, timeout: float) -> "_native.Result":
        return call_once(self._unreturned_results, None, _native.read_stream, self._handle, timeout)

    def _read_element(self, timeout: float = math.inf) -> _Element:
        """Wait for the next element. After timeout seconds, raise a RetryableError and lose nothing."""
        # This exchange is atomic under the GIL. The release of a lock would be a call after the del statement.
        has_other_reader, self._has_reader = self._has_reader, True
        try:
            if has_other_reader:
                raise InvalidArgumentError("another thread is reading the watch or follower")
            element, is_last = self._build_element(self._fetch_result(timeout), self._element_index)
            self._element_index = 0 if is_last else self._element_index + 1
            if is_last:
                del self._unreturned_results[None]
            return element
        finally:
            if not has_other_reader:
                self._has_reader = False

    # A wrapper, here or in a subclass, could run a signal handler after _read_element has returned.
    __next__ = _read_element


class WatchBatch(NamedTuple):
    """The changed keys in order, as they are in snapshot. With is_reset, entries is the target's whole state."""

    snapshot: Token
    entries: list[Entry]
    is_reset: bool


class Watch(Stream[WatchBatch]):
    """Yields batches in version order, across reconnects. It may skip intermediate values, but never the last."""

    def _build_element(self, result: "_native.Result", index: int) -> tuple[WatchBatch, bool]:
        return WatchBatch(Token(*result[0]), result[1], result[2]), True

    read_batch = Stream[WatchBatch]._read_element


class Follower(Stream[Entry]):
    """Yields the parts of an appended value, or sequential keys, without a gap or a repetition, across reconnects."""

    def _build_element(self, result: "_native.Result", index: int) -> tuple[Entry, bool]:
        entries = result[1]
        return entries[index], index + 1 == len(entries)

    read_entry = Stream[Entry]._read_element
