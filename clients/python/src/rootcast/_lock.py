"""Locks."""

import contextlib
import functools
import os
import sys
from collections.abc import Callable

from . import _native
from ._errors import Error
from ._lease import Lease
from ._token import Token
from ._types import Condition

# Seconds to wait for the release of a lock that its caller did not receive. A failed wait has the same limit.
_ABANDON_TIMEOUT = 2


@functools.cache
def await_removals_at_exit(_process_id: int) -> None:
    """Make a child of multiprocessing wait for the deletion of abandoned keys. Its os._exit runs no destructor."""
    util = sys.modules.get("multiprocessing.util")
    if util and sys.modules["multiprocessing"].parent_process():
        util.Finalize(None, _native.await_removals, exitpriority=-sys.maxsize)


class Lock:
    """A held lock. A with block unlocks it.

    fencing_token is higher for each later holder. condition holds only while the lock does: guard commits with it.
    """

    def __init__(
        self, key: bytes, fencing_token: int, lease: Lease, unlock_key: Callable[[bytes, float | None], Token]
    ) -> None:
        self.key = key
        self.fencing_token = fencing_token
        self.condition = Condition.version_equals(key, fencing_token)
        self._lease = lease  # Its garbage collection would stop the renewals.
        self._unlock_key = unlock_key
        self._process_id = os.getpid()

    def __enter__(self) -> "Lock":
        return self

    def __exit__(self, *_: object) -> None:
        # sys.exit in a forked child also leaves the block.
        if os.getpid() == self._process_id:
            self.unlock()

    def unlock(self, *, timeout: float | None = None) -> Token:
        """Release the lock. After an error the release continues in the background."""
        return self._unlock_key(self.key, timeout)

    def _abandon(self) -> None:
        """Release a lock that no caller has."""
        with contextlib.suppress(Error):
            self.unlock(timeout=_ABANDON_TIMEOUT)
