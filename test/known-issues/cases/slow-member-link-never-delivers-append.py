"""One commit of 1.2 MB stops all writes for as long as the link to the only running follower has 150 kB/s.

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


with Cluster("--brokers", "1") as cluster:
    leader, slow, stopped = cluster.members
    proxy = RateLimitingProxy(slow)
    cluster.restart_nodes(leader, flags=(proxy.flag,))
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    cluster.kill_nodes(stopped)
    proxy.is_limited = True
    cluster.require_success(0, "put", "job/1/state", "1")
    start_time = time.monotonic()
    cluster.run_client(0, "txn", input_text=f"put job/1/data {os.urandom(VALUE_BYTES // 2).hex()}\n", timeout="2s")
    status, _ = cluster.run_client(0, "put", "job/1/state", "2", timeout=f"{OBSERVATION_SECONDS}s")
    progress = f"{time.monotonic() - start_time:.0f} s, in which the follower received {proxy.limited_bytes} bytes"
    check_condition(status == 0, f"no write succeeded in {progress}")
exit_with_result(f"writes resumed after {progress}")
