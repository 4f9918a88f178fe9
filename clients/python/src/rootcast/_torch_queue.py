"""The queues of a torch.Store."""

import contextlib
import hashlib
import time
from collections import deque
from typing import cast

from ._errors import Error, KeyExistsError, OutcomeUnknownError
from ._session import Session
from ._types import Operation, Transfer

# Follows a store's prefix in every key of its queues. No str encodes to this byte.
QUEUE_MARKER = b"\xff"
# A short timeout must not fail a request that is merely slower.
MIN_REQUEST_SECONDS = 1.0
# It sorts after every element.
_SENTINEL_NAME = b"~"

# The key of a claimed element, and its value if that was read.
UnreturnedElement = tuple[bytes, bytes | None]


def get_remaining_seconds(deadline: float) -> float:
    return max(deadline - time.monotonic(), 0.001)


def is_queue_key(key: bytes) -> bool:
    """key lacks the store's prefix. The queue may belong to a store with a longer prefix."""
    return b"/" + QUEUE_MARKER in b"/" + key


def parse_length(value: bytes | None) -> int:
    """Convert the value of Queue.length_key."""
    return int(value or 0)


def format_length_key(store_prefix: bytes, name: bytes) -> bytes:
    # With a digest of fixed size, any name fits, and no queue's keys start with another's prefix.
    return store_prefix + QUEUE_MARKER + hashlib.blake2b(name, digest_size=16).hexdigest().encode()


class Queue:
    """One sequential key for each element, and their number. No push or pop conflicts with another."""

    def __init__(self, session: Session, store_prefix: bytes, name: bytes) -> None:
        self._session = session
        self.length_key = format_length_key(store_prefix, name)
        # The prefixes have one length, so that a pop fits in a full quota. Sequential names never repeat.
        self._element_prefix, self._claimed_prefix = self.length_key + b"/q/", self.length_key + b"/c/"

    def push_element(self, value: bytes, seconds: float) -> None:
        operations = [Operation.put_sequential(self._element_prefix, value), Operation.add(self.length_key, 1)]
        self._session.commit(operations, timeout=seconds)

    def pop_element(self, should_block: bool, seconds: float, unreturned: deque[UnreturnedElement]) -> bytes | None:
        """Return None for an empty queue unless should_block. Raise TimeoutError if it stays empty for seconds.

        unreturned has the elements that the caller's earlier pops have claimed and failed to return. They come first.
        """
        deadline, request_seconds = time.monotonic() + seconds, max(seconds, MIN_REQUEST_SECONDS)
        key = value = None
        with contextlib.suppress(IndexError):
            key, value = unreturned.popleft()
        while key is None and (key := self._claim_element(request_seconds)) is None:
            if not should_block:
                return None
            self._wait_for_element(deadline)
        try:
            if value is None:
                value = self._session.get(key, timeout=request_seconds).value
            # The element has left the queue, so an error here must not lose it. The key then goes with the prefix.
            with contextlib.suppress(Error):
                self._session.delete(key, timeout=request_seconds)
        except BaseException as error:
            unreturned.append((key, value))
            if isinstance(error, Error):
                message = f"the element was removed but not read, and this Store's next queue_pop returns it: {error}"
                raise OutcomeUnknownError(message) from error
            raise
        return value

    def _claim_element(self, seconds: float) -> bytes | None:
        """Move the oldest element out of the queue, and return its new key, or None for an empty queue."""
        # An empty queue must fail the commit, or its length would fall. The move then takes a sentinel, which collides.
        sentinels = [self._element_prefix + _SENTINEL_NAME, self._claimed_prefix + _SENTINEL_NAME]
        operations = [
            *(Operation.put(sentinel, b"") for sentinel in sentinels),
            Operation.move(self._element_prefix, self._claimed_prefix, limit=1),
            *map(Operation.delete, sentinels),
            Operation.add(self.length_key, -1),
        ]
        try:
            commit = self._session.commit(operations, timeout=seconds)
        except KeyExistsError:
            return None
        return cast(Transfer, commit.results[len(sentinels)]).keys[0]

    def _wait_for_element(self, deadline: float) -> None:
        watch = self._session.watch(self.length_key)
        while time.monotonic() < deadline:
            entries = watch.read_batch(get_remaining_seconds(deadline)).entries
            if any(parse_length(entry.value) for entry in entries):
                return
        raise TimeoutError("timeout: the queue is empty")
