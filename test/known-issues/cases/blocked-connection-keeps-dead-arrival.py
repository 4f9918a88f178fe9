"""A rank that disconnects must leave its barrier, also while the broker postpones a large commit on its connection.

A proxy limits each connection of the rank's broker to 3 MiB/s. With --control, the rank starts no commit.
"""

import contextlib
import socket
import subprocess
import sys
import threading
import time

from lib.programs import build_go_program
from lib.scenario import MEBIBYTE, Cluster, check_condition, exit_with_result

BYTES_PER_SECOND = 3 * MEBIBYTE


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener: socket.socket, target: tuple[str, int]) -> None:
    while True:
        with contextlib.suppress(OSError):
            accepted, dialed = listener.accept()[0], socket.create_connection(target)
            for pair in (accepted, dialed), (dialed, accepted):
                threading.Thread(target=copy_stream, args=pair, daemon=True).start()


def start_proxy(member: dict) -> str:
    """Return the flag that makes a broker dial member through a new proxy."""
    host, port = member["address"].rsplit(":", 1)
    listener = socket.create_server((host, 0))
    threading.Thread(target=accept_connections, args=(listener, (host, int(port))), daemon=True).start()
    return f"--peer-address={member['name']}={host}:{listener.getsockname()[1]}"


with Cluster("--brokers", "2") as cluster:
    cluster.restart_nodes(cluster.brokers[0], flags=[start_proxy(member) for member in cluster.members])
    cluster.require_success(0, "put", "other/ready", "1")
    argv = [build_go_program(cluster.scratch.name), *(broker["endpoint"] for broker in cluster.brokers), *sys.argv[1:]]
    result = subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=90)
    check_condition(result.returncode == 0, result.stdout.strip())
exit_with_result(result.stdout.strip())
