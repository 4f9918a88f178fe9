"""A broker whose requests no longer reach its relay stays there forever, because the relay's heartbeats still arrive.

A proxy stops forwarding the leaf's bytes on the connections that are open, and forwards new connections normally.
With --control, it stops forwarding in both directions.
"""

import socket
import sys
import threading
import time
import tomllib

from lib.scenario import Cluster, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv


class StallingProxy:
    def __init__(self, target_address: str) -> None:
        host, port = target_address.rsplit(":", 1)
        self.target, self.listener = (host, int(port)), socket.create_server(("127.0.0.1", 0))
        self.address, self.generation = f"127.0.0.1:{self.listener.getsockname()[1]}", 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            child = self.listener.accept()[0]
            parent = socket.create_connection(self.target)
            for source, destination in (child, parent), (parent, child):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                may_stall = IS_CONTROL or source is child
                threading.Thread(
                    target=self.copy_stream, args=(source, destination, may_stall, self.generation), daemon=True
                ).start()

    def stall_open_connections(self) -> None:
        self.generation += 1

    def copy_stream(self, source: socket.socket, destination: socket.socket, may_stall: bool, generation: int) -> None:
        try:
            while data := source.recv(65536):
                if may_stall and generation != self.generation:
                    threading.Event().wait()
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


with Cluster("--brokers", "4", "--fanout", "2") as cluster:
    with open(cluster.directory + "/dev.toml", "rb") as file:
        relay = tomllib.load(file)["brokers"][0]
    leaf, proxy = cluster.brokers[2], StallingProxy(f"{relay['host']}:{relay['port']}")
    cluster.restart_nodes(leaf, flags=[f"--peer-address={cluster.brokers[0]['name']}={proxy.address}"])
    token = cluster.require_success(2, "put", "job/1/a", "1")
    proxy.stall_open_connections()
    start_time = time.monotonic()
    for _ in range(2 if IS_CONTROL else 5):
        for arguments in ("get", "job/1/a"), ("put", "job/1/b", "2"), ("list", "job/"):
            status, output = cluster.run_client(2, *arguments, timeout="4s")
            print(
                f"{time.monotonic() - start_time:4.0f} s: {' '.join(arguments)}: exit {status} "
                f"{output[:130] if status else ''}"
            )
            check_condition(
                status == 0 or time.monotonic() - start_time < 45,
                f"{arguments[0]} exited with {status} after the stall had lasted 45 s",
            )
    print("through a sibling:", cluster.run_client(3, "put", "job/1/c", "3"))
    with open(f"{cluster.directory}/logs/{leaf['name']}.log") as log:
        print(*[line for line in log if "parent" in line][-3:], sep="", end="")
exit_with_result("the leaf moved to another parent")
