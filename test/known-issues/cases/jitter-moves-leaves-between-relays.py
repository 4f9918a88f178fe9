"""While the links from all relays to the members have the same jitter, their leaves keep moving between them.

Proxies delay the bytes from all members to all relays by 80 to 720 ms, in order. With --control, the delay is 400 ms.
"""

import queue
import random
import socket
import sys
import threading
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result, get_metric

MEAN_DELAY_SECONDS, JITTER_SECONDS = 0.4, 0 if "--control" in sys.argv else 0.32
RELAY_COUNT, BROKER_COUNT, DURATION_SECONDS = 3, 9, 45
delay_start_time = float("inf")


def get_delay() -> float:
    delay_seconds = MEAN_DELAY_SECONDS + random.uniform(-JITTER_SECONDS, JITTER_SECONDS)
    return min(max(time.monotonic() - delay_start_time, 0) / 3, 1) * delay_seconds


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


with Cluster("--brokers", str(BROKER_COUNT), "--fanout", str(RELAY_COUNT)) as cluster:
    relays, leaves = cluster.brokers[:RELAY_COUNT], cluster.brokers[RELAY_COUNT:]
    flags = [
        f"--peer-address={member['name']}={DelayingProxy(member['address']).address}" for member in cluster.members
    ]
    cluster.restart_nodes(*relays, flags=flags)
    for index in range(RELAY_COUNT):
        cluster.require_success(index, "put", "job/1/a", "1")
    cluster.restart_nodes(*leaves)
    for index in range(RELAY_COUNT, BROKER_COUNT):
        cluster.require_success(index, "get", "job/1/a")
    replies = []

    def run_commands(connection: RedisConnection, key: str) -> None:
        while True:
            for command in ("SET", key, "1"), ("GET", key):
                replies.append(connection.run_command(*command))
                time.sleep(random.uniform(0, 2))

    def count_parent_changes() -> float:
        return sum(get_metric(leaf, "rootcast_broker_parent_changes_total") for leaf in leaves)

    for leaf in leaves:
        threading.Thread(
            target=run_commands, args=(RedisConnection(leaf), f"job/1/{leaf['name']}"), daemon=True
        ).start()
    delay_start_time = time.monotonic()
    time.sleep(6)
    initial_count = count_parent_changes()
    time.sleep(DURATION_SECONDS)
    change_count = count_parent_changes() - initial_count
    failed_count = sum(reply not in (b"+OK", b"1") for reply in replies)
    print(f"{change_count:.0f} changes of parent; {failed_count} of {len(replies)} commands failed")
    check_condition(
        change_count <= 1,
        f"leaves changed parents {change_count:.0f} times in {DURATION_SECONDS} s between relays with equal jitter",
    )
exit_with_result("the leaves stayed below their relays")
