"""StreamCommit must delay no other call of a user with a grant. With --control, the user has full access.

A proxy limits each of the broker's connections to 5 MiB/s, so that the commit is in flight for about 5 s.
"""

import contextlib
import socket
import subprocess
import sys
import threading
import time

from lib.programs import build_go_program
from lib.scenario import MEBIBYTE, Cluster, abort_scenario, check_condition, exit_with_result

RESTRICTED_UID = "41001"
BYTES_PER_SECOND = 5 * MEBIBYTE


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


with Cluster("--brokers", "1") as cluster:
    broker = cluster.brokers[0]
    cluster.restart_nodes(broker, flags=[start_proxy(member) for member in cluster.members])
    status, output = cluster.run_admin("grant", RESTRICTED_UID, "job/1/")
    if status:
        abort_scenario(f"grant exited with status {status}: {output}")
    argv = [
        build_go_program(cluster.scratch.name),
        broker["endpoint"],
        "0" if "--control" in sys.argv else RESTRICTED_UID,
    ]
    result = subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=90)
    check_condition(result.returncode == 0, result.stdout.strip())
exit_with_result(result.stdout.strip())
