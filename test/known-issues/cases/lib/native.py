"""A minimal client of the native protocol."""

import os
import socket

from .scenario import Node

TYPE_HELLO, TYPE_COMMIT, TYPE_ARRIVE, TYPE_PIN = 1, 16, 20, 12


def encode_varint(number: int) -> bytes:
    encoded = bytearray()
    while number > 127:
        encoded.append(number & 127 | 128)
        number >>= 7
    return bytes(encoded + bytes([number]))


def encode_bytes(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


def decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    number = shift = 0
    while data[offset] > 127:
        number, shift, offset = number | (data[offset] & 127) << shift, shift + 7, offset + 1
    return number | data[offset] << shift, offset + 1


class NativeConnection:
    """A connection in the protocol of internal/wire, whose peer credentials are those of user."""

    def __init__(self, broker: Node, user: int) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        os.seteuid(user)
        try:
            self.socket.connect(broker["endpoint"])
        finally:
            os.seteuid(0)
        self.socket.settimeout(20)
        self.reader, self.next_id = self.socket.makefile("rb"), 0
        self.send_frame(TYPE_HELLO, bytes([1, 8, 0, 0, 0]))
        welcome = self.receive_frame()[1]
        self.version, offset = decode_varint(welcome, decode_varint(welcome, 0)[1])
        self.log_index = decode_varint(welcome, offset + 32)[0]

    def send_frame(self, message_type: int, body: bytes) -> None:
        frame = bytes([message_type]) + encode_varint(self.next_id) + body
        self.next_id += 1
        self.socket.sendall(len(frame).to_bytes(4, "little") + frame)

    def receive_frame(self) -> tuple[int, bytes]:
        frame = self.reader.read(int.from_bytes(self.reader.read(4), "little"))
        return (frame[0], frame[decode_varint(frame, 1)[1] :]) if frame else (0, b"")
