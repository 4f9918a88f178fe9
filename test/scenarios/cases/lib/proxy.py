"""A slow link between two members."""

import contextlib
import socket
import threading
import time

from launcher import Cluster, Node
from lib.scenario import abort_scenario

CHUNK_BYTES = 5000


class RateLimitingProxy:
    """Limits each connection to target while is_limited is set."""

    def __init__(self, target: Node, bytes_per_second: int) -> None:
        host, port = target["address"].rsplit(":", 1)
        self.target_address, self.listener = (host, int(port)), socket.create_server((host, 0))
        self.flag = f"--peer-address={target['name']}={host}:{self.listener.getsockname()[1]}"
        self.bytes_per_second, self.is_limited, self.limited_bytes = bytes_per_second, False, 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                accepted, dialed = self.listener.accept()[0], socket.create_connection(self.target_address)
                for arguments in (accepted, dialed, True), (dialed, accepted, False):
                    threading.Thread(target=self.copy_stream, args=arguments, daemon=True).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(CHUNK_BYTES):
                destination.sendall(data)
                if self.is_limited and is_to_target:
                    self.limited_bytes += len(data)
                    time.sleep(len(data) / self.bytes_per_second)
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
