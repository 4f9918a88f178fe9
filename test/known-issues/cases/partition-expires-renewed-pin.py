"""A pin that is renewed on a cut-off member must not be reported as expired when its broker moves to another member.

A broker and its member are cut off from the other members for 20 s. The broker's links return 4 s before the member's.
With --control, the partition lasts 5 s.
"""

import contextlib
import socket
import sys
import threading
import time

from lib.scenario import Cluster, check_condition, exit_with_result

PARTITION_SECONDS = 5 if "--control" in sys.argv else 20


class ProxyGroup:
    """TCP proxies that hold all bytes while is_open is clear."""

    def __init__(self) -> None:
        self.is_open = threading.Event()
        self.is_open.set()

    def add_proxy(self, member: dict) -> str:
        """Return the flag that makes a node dial member through a new proxy."""
        host, port = member["address"].rsplit(":", 1)
        listener = socket.create_server((host, 0))
        threading.Thread(target=self.accept_connections, args=(listener, (host, int(port))), daemon=True).start()
        return f"--peer-address={member['name']}={host}:{listener.getsockname()[1]}"

    def accept_connections(self, listener: socket.socket, target: tuple[str, int]) -> None:
        while True:
            accepted = listener.accept()[0]
            try:
                dialed = socket.create_connection(target)
            except OSError:
                accepted.close()
                continue
            for pair in (accepted, dialed), (dialed, accepted):
                threading.Thread(target=self.copy_stream, args=pair, daemon=True).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                self.is_open.wait()
                destination.sendall(data)
        self.is_open.wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def renew_pin(cluster: Cluster, token: str, duration_seconds: float) -> list[str]:
    """Read at exactly token, which renews its pin, for duration_seconds. Return the final errors."""
    deadline, final_errors = time.monotonic() + duration_seconds, []
    while time.monotonic() < deadline:
        status, output = cluster.run_client(0, "get", "job/1/config", "--at", token)
        if status not in (0, 75):
            final_errors.append(output)
        time.sleep(0.3)
    return final_errors


with Cluster("--brokers", "1") as cluster:
    holder, *others = cluster.members
    member_links, broker_links = ProxyGroup(), ProxyGroup()
    for member in cluster.members:
        cluster.restart_nodes(
            member, flags=[member_links.add_proxy(peer) for peer in (others if member is holder else [holder])]
        )
        cluster.wait_for_members()
    broker_links.is_open.clear()
    cluster.restart_nodes(cluster.brokers[0], flags=[broker_links.add_proxy(member) for member in others])
    token = cluster.require_success(0, "put", "job/1/config", "old")
    cluster.require_success(0, "put", "job/1/config", "new")
    check_condition(not renew_pin(cluster, token, 8), "the pin expired before the partition")

    member_links.is_open.clear()
    check_condition(not renew_pin(cluster, token, PARTITION_SECONDS), "the pin expired on the cut-off member")
    broker_links.is_open.set()
    threading.Timer(4, member_links.is_open.set).start()
    final_errors = renew_pin(cluster, token, 7)
    print("after the partition: exit {}: {}".format(*cluster.run_client(0, "get", "job/1/config", "--at", token)))
    check_condition(
        not final_errors,
        f"{len(final_errors)} reads of a pin that {holder['name']} holds got a final error: {final_errors[:1]}",
    )
exit_with_result("no read of the renewed pin got a final error")
