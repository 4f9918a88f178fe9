"""Slow links between nodes."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable

from launcher import Cluster, Node
from lib.scenario import abort_scenario, start_thread

CHUNK_BYTES = 5000


def start_proxy(target: Node, copy_stream: Callable[[socket.socket, socket.socket, bool], None]) -> str:
    """Return the flag that dials target through a new proxy. A thread runs copy_stream for each direction."""
    host, port = target["address"].rsplit(":", 1)
    listener = socket.create_server((host, 0))

    def run_direction(source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            copy_stream(source, destination, is_to_target)

    def accept_connections() -> None:
        while True:
            with contextlib.suppress(OSError):
                accepted, dialed = listener.accept()[0], socket.create_connection((host, int(port)))
                start_thread(run_direction, accepted, dialed, True)
                start_thread(run_direction, dialed, accepted, False)

    start_thread(accept_connections)
    return f"--peer-address={target['name']}={host}:{listener.getsockname()[1]}"


class SharedUplink:
    """Limits the sum of what one node sends to targets, while is_limited is set."""

    def __init__(self, targets: list[Node], bytes_per_second: int, chunk_bytes: int) -> None:
        self.bytes_per_second, self.chunk_bytes, self.is_limited = bytes_per_second, chunk_bytes, False
        self.lock, self.free_time = threading.Lock(), 0.0
        self.flags = [start_proxy(target, self.copy_stream) for target in targets]

    def copy_stream(self, source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
        while data := source.recv(self.chunk_bytes):
            if self.is_limited and is_to_target:
                self.wait_for_transfer(len(data))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)

    def wait_for_transfer(self, byte_count: int) -> None:
        with self.lock:
            end_time = self.free_time = max(self.free_time, time.monotonic()) + byte_count / self.bytes_per_second
        time.sleep(max(end_time - time.monotonic(), 0))


class RateLimitingProxy:
    """Limits each connection to target while is_limited is set."""

    def __init__(self, target: Node, bytes_per_second: int) -> None:
        self.bytes_per_second, self.is_limited, self.limited_bytes = bytes_per_second, False, 0
        self.flag = start_proxy(target, self.copy_stream)

    def copy_stream(self, source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
        while data := source.recv(CHUNK_BYTES):
            destination.sendall(data)
            if self.is_limited and is_to_target:
                self.limited_bytes += len(data)
                time.sleep(len(data) / self.bytes_per_second)
        destination.shutdown(socket.SHUT_RDWR)


class DelayingProxy:
    """Delays the bytes to target, or else those from it, by delay_seconds."""

    def __init__(self, target: Node, is_to_target: bool) -> None:
        self.is_to_target, self.delay_seconds = is_to_target, 0.0
        self.flag = start_proxy(target, self.copy_stream)

    def copy_stream(self, source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
        chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
        start_thread(self.send_chunks, chunks, destination)
        while data := source.recv(65536):
            chunks.put((time.monotonic() + (self.delay_seconds if is_to_target == self.is_to_target else 0), data))
        chunks.put((0, b""))

    @staticmethod
    def send_chunks(chunks: queue.SimpleQueue[tuple[float, bytes]], destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for send_time, data in iter(chunks.get, (0, b"")):
                time.sleep(max(send_time - time.monotonic(), 0))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def interpose_proxy(cluster: Cluster, source: Node, target: Node, bytes_per_second: int) -> RateLimitingProxy:
    """Make source reach target through a new proxy, and make the first member the leader."""
    leader = cluster.members[0]
    proxy = RateLimitingProxy(target, bytes_per_second)
    cluster.restart_nodes(source, flags=(proxy.flag,))
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    return proxy


def limit_follower_link(cluster: Cluster, bytes_per_second: int) -> RateLimitingProxy:
    """Limit the link from the second broker's parent to the leader."""
    leader, slow, _ = cluster.members
    proxy = interpose_proxy(cluster, slow, leader, bytes_per_second)
    cluster.restart_nodes(*cluster.brokers)  # The second broker prefers the second member.
    proxy.is_limited = True
    return proxy


class SwitchableLink:
    """flag makes a node reach target through a proxy, which forwards nothing while is_up is clear."""

    def __init__(self, target: Node) -> None:
        self.is_up = threading.Event()
        self.is_up.set()
        self.flag = start_proxy(target, self.copy_stream)

    def copy_stream(self, source: socket.socket, destination: socket.socket, _: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.is_up.wait()
                destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
