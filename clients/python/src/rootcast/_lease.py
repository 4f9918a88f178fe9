"""Leases."""

import os
from collections.abc import Callable

from . import _native
from ._errors import ClosedError
from ._token import Token


class Lease:
    """Renews a lease, without the GIL, until it is closed or garbage collected. A with block revokes it."""

    def __init__(self, handle: "_native.LeaseHandle", revoke_lease: Callable[[int], Token]) -> None:
        self.id = _native.get_lease_id(handle)
        self._handle: _native.LeaseHandle | None = handle
        self._revoke_lease = revoke_lease
        self._process_id = os.getpid()

    def __enter__(self) -> "Lease":
        return self

    def __exit__(self, *_: object) -> None:
        # sys.exit in a forked child also leaves the block.
        if os.getpid() == self._process_id:
            self.revoke()

    def _get_handle(self) -> "_native.LeaseHandle":
        handle = self._handle
        if handle is None:
            raise ClosedError(f"lease {self.id} was closed")
        return handle

    def check(self) -> None:
        """Raise an Error unless the lease is being renewed and cannot have expired."""
        _native.check_lease(self._get_handle())

    def close(self) -> None:
        """Stop the renewals, and end each lock call that waits with the lease.

        The lease then expires, unless another process renews it.
        """
        if (handle := self._handle) is not None:
            _native.close_lease(handle)
        self._handle = None

    def revoke(self) -> Token:
        """End the lease, and delete its keys in one commit."""
        self.close()
        return self._revoke_lease(self.id)
