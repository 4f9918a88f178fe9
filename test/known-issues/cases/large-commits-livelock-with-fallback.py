"""Concurrent large commits over a slow link must succeed, also if the client has a second endpoint. --control gives it
only one.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time

from lib.programs import build_go_program
from lib.scenario import Cluster, check_condition, exit_with_result

RATE_BYTES_PER_SECOND = float(os.environ.get("RATE_BYTES_PER_SECOND", 12.5e6))  # 100 Mbit/s
COMMIT_COUNT = os.environ.get("COMMIT_COUNT", "2")


def copy_stream(source: socket.socket, destination: socket.socket, rate_bytes_per_second: float | None) -> None:
    due_time = 0
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
            due_time = max(due_time, time.monotonic() - 0.01) + len(data) / rate_bytes_per_second
            time.sleep(max(due_time - time.monotonic(), 0))
    for stream in source, destination:
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)


def start_proxy(target_address: str) -> str:
    """Return the address of a TCP proxy that limits the requests of each connection to RATE_BYTES_PER_SECOND."""
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
    host, port = target_address.rsplit(":", 1)

    def accept_connections() -> None:
        while True:
            child, parent = listener.accept()[0], socket.create_connection((host, int(port)))
            for arguments in (child, parent, RATE_BYTES_PER_SECOND), (parent, child, float("inf")):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


with Cluster("--brokers", "2") as cluster:
    program = build_go_program(cluster.scratch.name)
    cluster.restart_nodes(
        *cluster.brokers,
        flags=[f"--peer-address={member['name']}={start_proxy(member['address'])}" for member in cluster.members],
    )
    for index in range(2):
        cluster.require_success(index, "put", "job/1/ready", "1")
    endpoints = [broker["endpoint"] for broker in cluster.brokers[: 1 if "--control" in sys.argv else 2]]
    for line in subprocess.run(
        [program, COMMIT_COUNT, *endpoints], stdout=subprocess.PIPE, text=True, check=True
    ).stdout.splitlines():
        print(line)
        check_condition(line.endswith("error <nil>"), line.split(": error")[0] + " failed")
exit_with_result("all commits succeeded")
