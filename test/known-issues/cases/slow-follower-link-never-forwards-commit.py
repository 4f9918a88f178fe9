"""A commit of 1.2 MB never completes if it enters through a follower whose link to the leader has 150 kB/s.

The commit needs 8 s at that rate. With --control, the rate is 300 kB/s.
"""

import contextlib
import os
import socket
import sys
import threading
import time

from lib.scenario import Cluster, Node, abort_scenario, check_condition, exit_with_result

BYTES_PER_SECOND = 300_000 if "--control" in sys.argv else 150_000
CHUNK_BYTES, VALUE_BYTES, OBSERVATION_SECONDS = 5000, 1_200_000, 40


class RateLimitingProxy:
    """Limits each connection to target while is_limited is set."""

    def __init__(self, target: Node) -> None:
        host, port = target["address"].rsplit(":", 1)
        self.target_address, self.listener = (host, int(port)), socket.create_server((host, 0))
        self.flag = f"--peer-address={target['name']}={host}:{self.listener.getsockname()[1]}"
        self.is_limited, self.limited_bytes = False, 0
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
                    time.sleep(len(data) / BYTES_PER_SECOND)
            destination.shutdown(socket.SHUT_RDWR)


with Cluster("--brokers", "3") as cluster:
    leader, slow, _ = cluster.members
    proxy = RateLimitingProxy(leader)
    cluster.restart_nodes(slow, flags=(proxy.flag,))
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    cluster.restart_nodes(*cluster.brokers)  # The second broker prefers the second member.
    proxy.is_limited = True
    cluster.require_success(1, "put", "job/1/state", "1")
    transaction = f"put job/1/data {os.urandom(VALUE_BYTES // 2).hex()}\n"
    status, _ = cluster.run_client(1, "txn", input_text=transaction, timeout=f"{OBSERVATION_SECONDS}s")
    if proxy.limited_bytes < VALUE_BYTES:
        abort_scenario("the commit did not take the slow link")
    check_condition(status == 0, f"the commit failed, although the follower forwarded {proxy.limited_bytes} bytes")
exit_with_result("the commit succeeded")
