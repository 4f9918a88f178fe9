"""One wide read over a slow link makes a broker change parents forever, also after its caller has gone.

A proxy limits what the broker receives to RATE_BYTES_PER_SECOND. With --control, the read has 1,000 keys in place of
10,000.
"""

import contextlib
import os
import socket
import sys
import threading
import time

from lib.scenario import Cluster, Node, RedisConnection, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
RATE_BYTES_PER_SECOND = float(os.environ.get("RATE_BYTES_PER_SECOND", 12.5e6))  # 100 Mbit/s
KEYS = [f"job/1/{index:05}" for index in range(10000)]


class RateLimitedProxy:
    """Forwards TCP connections. The replies of each connection are limited to RATE_BYTES_PER_SECOND."""

    def __init__(self, target_address: str) -> None:
        host, port = target_address.rsplit(":", 1)
        self.target, self.listener, self.reply_bytes = (host, int(port)), socket.create_server(("127.0.0.1", 0)), 0
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            child = self.listener.accept()[0]
            parent = socket.create_connection(self.target)
            for source, destination in (child, parent), (parent, child):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_stream, args=(source, destination, source is parent), daemon=True
                ).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
        due_time = 0
        try:
            while data := source.recv(65536):
                destination.sendall(data)
                if is_limited:
                    self.reply_bytes += len(data)
                    due_time = max(due_time, time.monotonic() - 0.01) + len(data) / RATE_BYTES_PER_SECOND
                    time.sleep(max(due_time - time.monotonic(), 0))
        except OSError:
            pass
        for stream in source, destination:
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


def count_parent_changes(cluster: Cluster, broker: Node) -> int:
    with open(f"{cluster.directory}/logs/{broker['name']}.log") as log:
        return log.read().count("reason=silent")


with Cluster("--brokers", "2") as cluster:
    broker, writer = cluster.brokers[0], RedisConnection(cluster.brokers[1])
    for start in range(0, len(KEYS), 1000):
        assert (
            writer.run_command("MSET", *[field for key in KEYS[start : start + 1000] for field in (key, "v" * 2000)])
            == b"+OK"
        )
    proxies = {member["name"]: RateLimitedProxy(member["address"]) for member in cluster.members}
    cluster.restart_nodes(broker, flags=[f"--peer-address={name}={proxy.address}" for name, proxy in proxies.items()])
    cluster.require_success(0, "get", KEYS[0])

    start_time = time.monotonic()
    status, output = cluster.run_client(0, "get", *(KEYS[:1000] if IS_CONTROL else KEYS), timeout="10s")
    print(f"wide read: exit {status} after {time.monotonic() - start_time:.1f} s: {output[:200] if status else ''}")
    check_condition(
        status == 0, f"the wide read failed on a link that carries its reply in {20e6 / RATE_BYTES_PER_SECOND:.1f} s"
    )

    # The broker now has no client.
    time.sleep(15)
    change_count, reply_bytes = (
        count_parent_changes(cluster, broker),
        sum(proxy.reply_bytes for proxy in proxies.values()),
    )
    time.sleep(10)
    change_count = count_parent_changes(cluster, broker) - change_count
    reply_bytes = sum(proxy.reply_bytes for proxy in proxies.values()) - reply_bytes
    print(
        f"15 to 25 s after the last client exited: {change_count} parent changes, {reply_bytes / 1e6:.0f} MB received"
    )
    check_condition(change_count == 0, f"the idle broker changed parents {change_count} times in 10 s")

    for arguments in (
        ("get", KEYS[5000], "--eventual"),
        ("get", KEYS[5001]),
        ("put", "other/key", "1"),
        ("list", "other/"),
    ):
        start_time = time.monotonic()
        status, output = cluster.run_client(0, *arguments, timeout="10s")
        print(
            f"{' '.join(arguments)}: exit {status} after {time.monotonic() - start_time:.1f} s: "
            f"{output[:200] if status else ''}"
        )
        check_condition(status == 0, f"{' '.join(arguments)} exited with {status} on a healthy store")
exit_with_result("the broker kept its parent, and served every call")
