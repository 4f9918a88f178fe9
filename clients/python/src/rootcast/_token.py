"""Tokens."""

from typing import NamedTuple

from . import _native


class Token(NamedTuple):
    """The name of a snapshot. str(token) is the text that every other client accepts."""

    store: int
    version: int

    def __str__(self) -> str:
        return f"{self.store:016x}.{self.version}"

    @staticmethod
    def parse(token: "Token | str") -> "Token":
        """Return the token of a text. A Token is returned unchanged."""
        return token if isinstance(token, Token) else Token(*_native.parse_token(token))
