"""Locks."""

import contextlib
import functools
import os
import sys
import threading
from collections.abc import Callable

from . import _native
from ._errors import Error
from ._lease import Lease
from ._token import Token
from ._types import Condition

# Seconds to wait for the release of a lock that its caller did not receive. A failed wait has the same limit.
_ABANDON_TIMEOUT = 2


# The ID of the multiprocessing child that has ended its lock calls.
_drained_process_id = 0


@functools.cache
def await_removals_at_exit(_process_id: int) -> None:
    """Make a multiprocessing child delete the keys of failed and unfinished calls. Its os._exit runs no destructor."""
    util, package = sys.modules.get("multiprocessing.util"), sys.modules.get("multiprocessing")
    # A spawned child ends as any program does, and may run atexit handlers after the finalizers.
    if util and package and package.parent_process() and package.get_start_method(allow_none=True) != "spawn":
        util.Finalize(None, _drain_contenders, exitpriority=-sys.maxsize)


def _drain_contenders() -> None:
    global _drained_process_id
    has_daemon_thread = any(thread.daemon for thread in threading.enumerate())
    if has_daemon_thread:
        # This joins the other threads. multiprocessing calls it too, but possibly only after its finalizers.
        threading._shutdown()  # type: ignore[attr-defined]
    _native.await_removals()
    if has_daemon_thread:
        _drained_process_id = os.getpid()
        _native.drain_all_contenders()


def suspend_thread_at_exit() -> None:
    """Never return to a daemon thread after _drain_contenders, as at the end of the interpreter."""
    if _drained_process_id == os.getpid() and threading.current_thread() is not threading.main_thread():
        threading.Event().wait()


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
