"""A leaf whose own network link is slow discards a large reply to move between healthy relays, so the read times out.

Proxies limit the bytes from all relays and members to the leaf to 400 kB/s in total. A read of 4 MB needs 10.5 s at
that rate, and its timeout is 18 s. Another client watches a key. With --control, the leaf has only one relay.
"""

import contextlib
import socket
import subprocess
import sys
import threading
import time
import tomllib

from lib.scenario import Cluster, check_condition, exit_with_result, get_metric

IS_CONTROL = "--control" in sys.argv
BYTES_PER_SECOND, CHUNK_BYTES, KEY_COUNT = 400_000, 8000, 2000
TIMEOUT_SECONDS = 18


class RateLimitingProxy:
    """All instances share one limit."""

    is_limited, lock, send_end_time = False, threading.Lock(), 0.0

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
                threading.Thread(
                    target=self.copy_bytes, args=(source, destination, source is parent), daemon=True
                ).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, is_from_parent: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(CHUNK_BYTES):
                if is_from_parent and self.is_limited:
                    with self.lock:
                        due_time = RateLimitingProxy.send_end_time = (
                            max(self.send_end_time, time.monotonic()) + len(data) / BYTES_PER_SECOND
                        )
                    time.sleep(max(due_time - time.monotonic(), 0))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


RELAY_COUNT, LEAF_INDEX = 1 if IS_CONTROL else 2, 2
with Cluster("--brokers", "3" if IS_CONTROL else "4", "--fanout", str(RELAY_COUNT)) as cluster:
    leaf = cluster.brokers[LEAF_INDEX]
    with open(cluster.directory + "/dev.toml", "rb") as file:
        relay_entries = [entry for entry in tomllib.load(file)["brokers"] if "port" in entry]
    proxies = {entry["names"]: RateLimitingProxy(f"{entry['host']}:{entry['port']}") for entry in relay_entries}
    proxies |= {member["name"]: RateLimitingProxy(member["address"]) for member in cluster.members}
    keys = [f"job/1/{index}" for index in range(KEY_COUNT)]
    cluster.require_success(0, "txn", input_text="".join(f"put {key} {'v' * 2000}\n" for key in keys))
    cluster.restart_nodes(leaf, flags=[f"--peer-address={name}={proxy.address}" for name, proxy in proxies.items()])
    cluster.require_success(LEAF_INDEX, "put", "job/2/key", "1")
    cluster.start_client(LEAF_INDEX, "watch", "job/3/key", stdout=subprocess.DEVNULL)
    time.sleep(1)
    initial_count = get_metric(leaf, "rootcast_broker_parent_changes_total")
    RateLimitingProxy.is_limited, start_time = True, time.monotonic()
    status, output = cluster.run_client(LEAF_INDEX, "get", *keys, timeout=f"{TIMEOUT_SECONDS}s")
    duration_seconds = time.monotonic() - start_time
    change_count = get_metric(leaf, "rootcast_broker_parent_changes_total") - initial_count
    print(f"status {status} after {duration_seconds:.1f} s and {change_count:.0f} changes of parent")
    check_condition(
        status == 0, f"the wide read failed after {change_count:.0f} moves between healthy relays: {output[:120]}"
    )
exit_with_result("the wide read completed within its timeout")
