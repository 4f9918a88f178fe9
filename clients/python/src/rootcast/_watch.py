"""Watches."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from . import _native
from ._errors import InvalidArgumentError
from ._results import call_once
from ._token import Token
from ._types import Entry, build_entries


class WatchBatch(NamedTuple):
    """The changed keys in order, as they are in snapshot. With is_reset, entries is the target's whole state."""

    snapshot: Token
    entries: list[Entry]
    is_reset: bool


class Watch(Iterator[WatchBatch]):
    """Yields batches in version order, across reconnects. It may skip intermediate values, but never the last."""

    def __init__(self, handle: "_native.WatchHandle") -> None:
        self._handle = handle
        self._unreturned_results: dict[None, _native.Result] = {}
        self._has_reader = False

    def read_batch(self, timeout: float = math.inf) -> WatchBatch:
        """Wait for the next batch. After timeout seconds, raise a RetryableError and lose no change."""
        # This exchange is atomic under the GIL. The release of a lock would be a call after the del statement.
        has_other_reader, self._has_reader = self._has_reader, True
        try:
            if has_other_reader:
                raise InvalidArgumentError("another thread is reading the watch")
            result = call_once(self._unreturned_results, None, _native.read_watch, self._handle, timeout)
            batch = WatchBatch(Token(*result[0]), build_entries(result), result[2])
            del self._unreturned_results[None]
            return batch
        finally:
            if not has_other_reader:
                self._has_reader = False

    # A wrapper could run a signal handler after read_batch has returned.
    __next__ = read_batch
