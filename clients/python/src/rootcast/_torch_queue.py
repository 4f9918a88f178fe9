"""The queues of a torch.Store."""

import hashlib
import time
import uuid

from ._errors import ConditionFailedError
from ._session import Session
from ._types import LATEST, Condition, Operation

# Follows a store's prefix in every key of its queues. No str encodes to this byte.
QUEUE_MARKER = b"\xff"
# A short timeout must not fail a request that is merely slower.
MIN_REQUEST_SECONDS = 1.0


def get_remaining_seconds(deadline: float) -> float:
    return max(deadline - time.monotonic(), 0.001)


def is_queue_key(key: bytes) -> bool:
    """key lacks the store's prefix. The queue may belong to a store with a longer prefix."""
    return b"/" + QUEUE_MARKER in b"/" + key


def parse_length(value: bytes | None) -> int:
    """Convert the value of Queue.length_key."""
    return int(value or 0)


class Queue:
    """One key for each element, ordered by modified version. A push has no condition, and fails no pop."""

    def __init__(self, session: Session, store_prefix: bytes, name: bytes) -> None:
        self._session = session
        # With a digest of fixed size, any name fits, and no queue's keys start with another's prefix.
        self.length_key = store_prefix + QUEUE_MARKER + hashlib.blake2b(name, digest_size=16).hexdigest().encode()
        self._element_prefix = self.length_key + b"/"

    def push_element(self, value: bytes, seconds: float) -> None:
        key = self._element_prefix + uuid.uuid4().hex.encode()
        self._session.commit([Operation.put(key, value), Operation.add(self.length_key, 1)], timeout=seconds)

    def pop_element(self, should_block: bool, seconds: float) -> bytes | None:
        """Return None for an empty queue unless should_block. Raise TimeoutError if other consumers win for seconds."""
        deadline, request_seconds = time.monotonic() + seconds, max(seconds, MIN_REQUEST_SECONDS)
        while True:
            if entries := self._session.list(self._element_prefix, LATEST, keys_only=True, timeout=request_seconds):
                oldest = min(entries, key=lambda entry: entry.modified_version)
                [value] = self._session.get_values([oldest.key], timeout=request_seconds)
                if value is not None and self._delete_element(oldest.key, oldest.modified_version, request_seconds):
                    return value
            elif should_block:
                self._wait_for_element(deadline)
                continue
            else:
                return None
            if time.monotonic() >= deadline:
                raise TimeoutError(f"timeout after {seconds:g} s: other consumers took each element first")

    def _delete_element(self, key: bytes, version: int, seconds: float) -> bool:
        operations = [Operation.delete(key), Operation.add(self.length_key, -1)]
        try:
            self._session.commit(operations, [Condition.version_equals(key, version)], timeout=seconds)
        except ConditionFailedError:
            return False
        return True

    def _wait_for_element(self, deadline: float) -> None:
        watch = self._session.watch(self.length_key)
        while time.monotonic() < deadline:
            entries = watch.read_batch(get_remaining_seconds(deadline)).entries
            if any(parse_length(entry.value) for entry in entries):
                return
        raise TimeoutError("timeout: the queue is empty")
