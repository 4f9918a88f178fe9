"""A client of the native protocol whose caller decides when replies are read."""

import os
import socket
from collections.abc import Callable

from launcher import Node

TYPE_HELLO, TYPE_READ, REVISION, REVISION_FLAGS = 1, 5, 6, 0b11101000


def encode_varint(number: int) -> bytes:
    encoded = bytearray()
    while number > 127:
        encoded.append(number & 127 | 128)
        number >>= 7
    return bytes([*encoded, number])


def encode_frame(message_type: int, request_id: int, body: bytes) -> bytes:
    frame = bytes([message_type]) + encode_varint(request_id) + body
    return len(frame).to_bytes(4, "little") + frame


def encode_read(request_id: int, key: bytes, key_count: int, min_version: int = 0) -> bytes:
    """Return a read of at least min_version that names key key_count times, with a timeout of 60 s."""
    keys = encode_varint(key_count) + (encode_varint(len(key)) + key) * key_count
    return encode_frame(TYPE_READ, request_id, encode_varint(60_000) + bytes([0]) + encode_varint(min_version) + keys)


def receive_frame(connection: socket.socket) -> bytes:
    return connection.recv(int.from_bytes(connection.recv(4, socket.MSG_WAITALL), "little"), socket.MSG_WAITALL)


def connect_to_broker(broker: Node) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(broker["endpoint"])
    connection.sendall(encode_frame(TYPE_HELLO, REVISION, bytes([1]) + encode_varint(REVISION_FLAGS) + bytes(3)))
    receive_frame(connection)
    return connection


def fork_as_user(user: int, function: Callable[[], object]) -> int:
    """Run function in a child process of user, and return its process ID."""
    if pid := os.fork():
        return pid
    try:
        os.setgid(user)
        os.setuid(user)
        function()
    finally:
        os._exit(0)
