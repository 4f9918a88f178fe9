"""An exception for each rootcast_status."""

from ._token import Token


class Error(Exception):
    """The base class. After any error but OutcomeUnknownError, a write was not applied, unless are_writes_applied."""

    code = -1
    """The value of rootcast_status in rootcast.h."""
    are_writes_applied = False
    """The writes of a fence were applied, and its barrier then failed."""


class RetryableError(Error):
    """The call had no effect, and may succeed later."""


class NotFreshError(RetryableError):
    """The required version, or the awaited key or change, did not arrive within the timeout."""

    code = 1


class UnavailableError(RetryableError):
    """The store could not be reached."""

    code = 2


class OverloadedError(RetryableError):
    """A queue was full."""

    code = 3


class NotFoundError(Error, LookupError):
    """The key is absent from the snapshot that token names."""

    code = 4
    token: Token


class ConditionFailedError(Error):
    """The condition at index was false in the snapshot that token names."""

    code = 5
    index: int
    token: Token


class OutcomeUnknownError(Error):
    """A write was applied once or not at all."""

    code = 6


class WrongStoreError(Error):
    """A token belongs to another store."""

    code = 7


class SnapshotExpiredError(Error):
    """The exact version has left the history window."""

    code = 8


class BarrierAbortedError(Error):
    """A barrier timed out or was deleted. missing_ranks holds the lowest 1,024 of missing_count ranks."""

    code = 9
    missing_count: int
    missing_ranks: list[int]


class TooLargeError(Error, ValueError):
    """The input exceeds a limit."""

    code = 10


class QuotaExceededError(Error):
    """The write would exceed a quota."""

    code = 11


class PermissionDeniedError(Error):
    """The Unix user has no grant for the key."""

    code = 12


class InvalidArgumentError(Error, ValueError):
    """The input is malformed."""

    code = 13


class LeaseExpiredError(Error):
    """A lease expired or was revoked."""

    code = 14


class KeyExistsError(Error):
    """A destination key of a move or a copy exists."""

    code = 15


class ClosedError(Error):
    """The client or lease was closed."""

    code = 257


class LeaseUnconfirmedError(Error):
    """No renewal succeeded for a whole TTL, so the lease may have expired."""

    code = 258


class ValueReplacedError(InvalidArgumentError):
    """A followed value no longer starts with the bytes that were already followed."""

    code = 259


_CLASSES = {
    subclass.code: subclass
    for base in (Error, RetryableError, InvalidArgumentError)
    for subclass in base.__subclasses__()
}


def build_error(
    code: int,
    message: bytes,
    index: int,
    token: tuple[int, int],
    missing_count: int,
    missing_ranks: bytes,
    are_writes_applied: int,
) -> Error:
    """Return the exception for a rootcast_error. The extension module calls this."""
    error = _CLASSES.get(code, Error)(message.decode(errors="backslashreplace"))
    error.code, error.are_writes_applied = code, bool(are_writes_applied)
    if isinstance(error, NotFoundError | ConditionFailedError):
        error.token = Token(*token)
    if isinstance(error, ConditionFailedError):
        error.index = index
    if isinstance(error, BarrierAbortedError):
        error.missing_count = missing_count
        error.missing_ranks = memoryview(missing_ranks).cast("I").tolist()
    return error
