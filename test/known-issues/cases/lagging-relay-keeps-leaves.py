"""A relay whose link to the members becomes slow keeps its leaves.

A proxy raises the delay from all members to the relay to 6 s within 20 s, as a growing queue does.
With --control, the delay stays at zero.
"""

import queue
import socket
import sys
import threading
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

MAX_DELAY_SECONDS = 0 if "--control" in sys.argv else 6
delay_start_time = float("inf")


def get_delay() -> float:
    return min(max(time.monotonic() - delay_start_time, 0) * 0.3, MAX_DELAY_SECONDS)


class DelayingProxy:
    def __init__(self, target_address: str) -> None:
        host, port = target_address.rsplit(":", 1)
        self.target, self.listener = (host, int(port)), socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            child = self.listener.accept()[0]
            parent = socket.create_connection(self.target)
            for source, destination in (child, parent), (parent, child):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                threading.Thread(
                    target=self.receive_chunks, args=(source, chunks, source is parent), daemon=True
                ).start()
                threading.Thread(target=self.send_chunks, args=(destination, chunks), daemon=True).start()

    def receive_chunks(self, source: socket.socket, chunks: queue.Queue, is_delayed: bool) -> None:
        try:
            while data := source.recv(65536):
                chunks.put((time.monotonic() + (get_delay() if is_delayed else 0), data))
        except OSError:
            pass
        chunks.put((0, b""))

    def send_chunks(self, destination: socket.socket, chunks: queue.Queue) -> None:
        try:
            for due_time, data in iter(chunks.get, (0, b"")):
                time.sleep(max(due_time - time.monotonic(), 0))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


with Cluster("--brokers", "4", "--fanout", "2") as cluster:
    relay, leaf = cluster.brokers[0], cluster.brokers[2]
    cluster.restart_nodes(
        relay,
        flags=[
            f"--peer-address={member['name']}={DelayingProxy(member['address']).address}" for member in cluster.members
        ],
    )
    cluster.require_success(0, "put", "job/1/a", "1")
    cluster.restart_nodes(leaf)
    cluster.require_success(2, "put", "job/1/a", "2")
    results = []

    def run_commands(worker_index: int) -> None:
        connection = RedisConnection(leaf, timeout_seconds=20)
        for sequence in range(1 << 30):
            key = f"job/1/{worker_index}/{sequence}"
            for command in ("SET", key, "1"), ("GET", key):
                reply = connection.run_command(*command)
                results.append((time.monotonic(), reply in (b"+OK", b"1"), reply))
                time.sleep(0.02)

    for worker_index in range(16):
        threading.Thread(target=run_commands, args=(worker_index,), daemon=True).start()
    time.sleep(2)
    delay_start_time = time.monotonic()
    time.sleep(60)
    recent = [result for result in results if result[0] > delay_start_time + 30]
    failed = [reply for _, is_success, reply in recent if not is_success]
    print(f"30 to 60 s after the delay started: {len(failed)} of {len(recent)} commands failed on the leaf", failed[:1])
    print("through a leaf of the other relay:", cluster.run_client(3, "put", "job/1/b", "1"))
    with open(f"{cluster.directory}/logs/{leaf['name']}.log") as log:
        print(*[line for line in log if "connected to parent" in line][-2:], sep="", end="")
    check_condition(
        not failed, "the leaf stayed below the slow relay, although its other relay and all members were healthy"
    )
exit_with_result("the leaf served every command")
