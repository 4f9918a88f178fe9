"""A scenario's result, and black-box probes."""

import contextlib
import socket
import subprocess
import sys
import threading
import urllib.request
from collections.abc import Callable
from typing import IO, NoReturn

from launcher import Node

MEBIBYTE = 1 << 20
failures: list[str] = []


def check_condition(condition: object, failure_message: str) -> object:
    if not condition:
        failures.append(failure_message)
    return condition


def exit_with_result(success_message: str) -> NoReturn:
    print("; ".join("FAIL: " + failure for failure in failures) or "PASS: " + success_message)
    sys.exit(1 if failures else 0)


def abort_scenario(message: str) -> NoReturn:
    failures.append(message)
    exit_with_result("")


def wait_for_exit(process: subprocess.Popen, timeout_seconds: float) -> int | None:
    """Return the exit status of process, or None if it still runs after timeout_seconds."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(timeout_seconds)


def get_metric(node: Node, name: str) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['metrics_address']}/metrics", timeout=5) as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{")))


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


def collect_lines(stream: IO[str]) -> list[str]:
    """Return a list to which a background thread appends each line of stream."""
    lines = []

    def append_lines() -> None:
        for line in stream:
            lines.append(line)

    threading.Thread(target=append_lines, daemon=True).start()
    return lines


class RedisConnection:
    def __init__(self, broker: Node, timeout_seconds: float = 10) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(broker["resp_socket"])
        self.socket.settimeout(timeout_seconds)
        self.reader = self.socket.makefile("rb")

    def send_command(self, *arguments: str | bytes | int) -> None:
        fields = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
        self.socket.sendall(
            b"*%d\r\n" % len(fields) + b"".join(b"$%d\r\n%s\r\n" % (len(field), field) for field in fields)
        )

    def run_command(self, *arguments: str) -> bytes:
        """Return a bulk reply's bytes, any other reply's first line, or the text of a socket error."""
        try:
            self.send_command(*arguments)
            line = self.reader.readline().rstrip()
            if line.startswith(b"$") and line != b"$-1":
                return self.reader.read(int(line[1:]) + 2)[:-2]
            return line
        except OSError as error:
            return f"-SOCKET {error}".encode()

    def close(self) -> None:
        self.reader.close()
        self.socket.close()
