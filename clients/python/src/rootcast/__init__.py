"""The Python client of Rootcast. Start with Client().new_session()."""

import importlib
from types import ModuleType
from typing import TYPE_CHECKING

from ._errors import (
    BarrierAbortedError,
    ClosedError,
    ConditionFailedError,
    Error,
    InvalidArgumentError,
    KeyExistsError,
    LeaseExpiredError,
    LeaseUnconfirmedError,
    NotFoundError,
    NotFreshError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    QuotaExceededError,
    RetryableError,
    SnapshotExpiredError,
    TooLargeError,
    UnavailableError,
    ValueReplacedError,
    WrongStoreError,
)
from ._lease import Lease
from ._lock import Lock
from ._session import Client, Session
from ._token import Token
from ._types import EVENTUAL, LATEST, SESSION, CommitResult, Condition, Entry, Freshness, Operation, Transfer
from ._watch import Follower, Watch, WatchBatch

__all__ = [
    "EVENTUAL",
    "LATEST",
    "SESSION",
    "BarrierAbortedError",
    "Client",
    "ClosedError",
    "CommitResult",
    "Condition",
    "ConditionFailedError",
    "Entry",
    "Error",
    "Follower",
    "Freshness",
    "InvalidArgumentError",
    "KeyExistsError",
    "Lease",
    "LeaseExpiredError",
    "LeaseUnconfirmedError",
    "Lock",
    "NotFoundError",
    "NotFreshError",
    "Operation",
    "OutcomeUnknownError",
    "OverloadedError",
    "PermissionDeniedError",
    "QuotaExceededError",
    "RetryableError",
    "Session",
    "SnapshotExpiredError",
    "Token",
    "TooLargeError",
    "Transfer",
    "UnavailableError",
    "ValueReplacedError",
    "Watch",
    "WatchBatch",
    "WrongStoreError",
]

if not TYPE_CHECKING:

    def __getattr__(name: str) -> ModuleType:
        """Import a submodule on first use, because asyncio and PyTorch are slow to import, and PyTorch is optional."""
        if name in ("asyncio", "torch"):
            return importlib.import_module(f"rootcast.{name}")
        raise AttributeError(f"module 'rootcast' has no attribute {name!r}")
