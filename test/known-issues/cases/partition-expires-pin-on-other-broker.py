"""A pin that was renewed for 20 s on a cut-off member is reported as expired through another broker.

With --control, the member is not cut off.
"""

import contextlib
import socket
import sys
import threading
import time

from lib.deployment import allocate_address
from lib.scenario import Cluster, abort_scenario, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
is_link_up = threading.Event()


def split_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            is_link_up.wait()
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def start_proxy(target_address: str) -> str:
    """Return the address of a proxy that forwards to target_address only while is_link_up is set."""
    address = allocate_address()
    listener = socket.create_server(split_address(address))

    def accept_connections() -> None:
        while True:
            accepted, _ = listener.accept()
            with contextlib.suppress(OSError):
                dialed = socket.create_connection(split_address(target_address))
                for pair in ((accepted, dialed), (dialed, accepted)):
                    threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return address


with Cluster("--brokers", "2") as cluster:
    is_link_up.set()
    *majority, holder = cluster.members
    to_majority = [f"--peer-address={member['name']}={start_proxy(member['address'])}" for member in majority]
    to_holder = [f"--peer-address={holder['name']}={start_proxy(holder['address'])}"]
    for nodes, flags in (([holder, cluster.brokers[0]], to_majority), ([*majority, cluster.brokers[1]], to_holder)):
        cluster.restart_nodes(*nodes, flags=flags)
    if not cluster.wait_for_members(20):
        abort_scenario("the members did not serve within 20 s")
    token = cluster.require_success(0, "put", "job/1/config", "old")
    cluster.require_success(0, "put", "job/1/config", "new")
    exact_read = ("get", "job/1/config", "--at", token)  # Each one renews the pin for 15 s.
    time.sleep(1)
    cluster.require_success(0, *exact_read)
    if not IS_CONTROL:
        is_link_up.clear()
    for step in range(10):
        time.sleep(2)
        cluster.require_success(1, "put", "job/1/config", str(step))
        cluster.require_success(0, *exact_read)
    status, output = cluster.run_client(1, *exact_read, timeout="3s")
    check_condition("snapshot expired" not in output, f"a renewed pin was reported as expired, with status {status}")
    is_link_up.set()
    time.sleep(3)
    print("after the partition:", cluster.run_client(1, *exact_read))
exit_with_result("the other broker did not report an expiry")
