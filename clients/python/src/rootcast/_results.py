"""Results that an exception from a signal handler must not discard."""

import itertools
from collections.abc import Callable
from typing import TypeVar

_Key = TypeVar("_Key")
_Result = TypeVar("_Result")


def call_once(results: dict[_Key, _Result], key: _Key, function: Callable[..., _Result], *arguments: object) -> _Result:
    """Return results[key], after storing the native function's result there if key is absent.

    CPython runs handlers at calls and backward jumps. So no bytecode runs between the function and the store. A caller
    that deletes key must use a del statement directly before its return.
    """
    if key not in results:
        results.update(zip([key], itertools.starmap(function, [arguments]), strict=True))
    return results[key]
