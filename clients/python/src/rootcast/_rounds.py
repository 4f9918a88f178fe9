"""Calls of barriers, fences and allgathers. The native session owns each round's outcome: see round.c."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Generic, TypeVar

from . import _native
from ._errors import Error

_Result = TypeVar("_Result")


class RoundCall(Generic[_Result]):
    """A call that is bound to the round that was current at its creation, whichever thread runs it later.

    Reading result returns or raises the call's result, and lets later calls join the next round. CPython runs signal
    handlers at calls and jumps, so a public method must read it in its own return statement, and have no wrapper.
    """

    if TYPE_CHECKING:
        result: _Result
    else:
        result = property(_native.take_round_result)

    def __init__(
        self, handle: "_native.RoundCallHandle", function: Callable[..., _Result | Error], *arguments: object
    ) -> None:
        self._handle = handle
        self._function = function
        self._arguments = arguments

    def wait_for_result(self) -> "RoundCall[_Result]":
        self._reply = self._function(self._handle, *self._arguments)
        return self
