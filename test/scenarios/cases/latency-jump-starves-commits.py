"""No commit of a light load fails when the members' replies begin to take 800 ms.

With --control they take 100 ms.
"""

import contextlib
import queue
import socket
import subprocess
import sys
import time

from launcher import Cluster
from lib.programs import build_go_program
from lib.proxy import start_proxy
from lib.scenario import check_condition, exit_with_result, start_thread

delay_seconds = 0.0


def send_chunks(chunks: queue.SimpleQueue[tuple[float, bytes]], destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        for send_time, data in iter(chunks.get, (0, b"")):
            time.sleep(max(send_time - time.monotonic(), 0))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def copy_stream(source: socket.socket, destination: socket.socket, is_to_member: bool) -> None:
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
    start_thread(send_chunks, chunks, destination)
    while data := source.recv(65536):
        chunks.put((time.monotonic() + (0 if is_to_member else delay_seconds), data))
    chunks.put((0, b""))


with Cluster("--brokers", "1") as cluster:
    program = build_go_program(cluster.scratch_directory)
    cluster.restart_nodes(*cluster.brokers, flags=[start_proxy(member, copy_stream) for member in cluster.members])
    cluster.require_success(0, "put", "ready", "1")
    load = cluster.start_process([program, cluster.brokers[0]["endpoint"]], stdout=subprocess.PIPE, text=True)
    time.sleep(3)
    delay_seconds = 0.1 if "--control" in sys.argv else 0.8
    result = load.communicate(timeout=60)[0].strip()
    check_condition(result.startswith("0 of"), result)
exit_with_result(result)
