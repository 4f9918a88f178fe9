"""A leaf stays below a relay whose uplink has 200 kB/s while clients write values of 2 MB, so its listings time out.

With --control, the writers send about as many bytes in values of 30 kB, and listings succeed.
"""

import contextlib
import os
import re
import socket
import sys
import threading
import time

from launcher import Cluster, Node
from lib.scenario import RedisConnection, abort_scenario, check_condition, exit_with_result

VALUE_BYTES = 30_000 if "--control" in sys.argv else 2_000_000
BYTES_PER_SECOND, CHUNK_BYTES, WRITER_COUNT, OBSERVATION_SECONDS = 200_000, 1400, 2, 15
LEAF_INDEX = 2
is_limited, link_lock = threading.Event(), threading.Lock()


def copy_stream(source: socket.socket, destination: socket.socket, is_from_relay: bool) -> None:
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(CHUNK_BYTES):
            if is_from_relay and is_limited.is_set():
                wait_for_transfer(len(data))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


link_free_time = 0.0


def wait_for_transfer(byte_count: int) -> None:
    global link_free_time
    with link_lock:
        end_time = link_free_time = max(link_free_time, time.monotonic()) + byte_count / BYTES_PER_SECOND
    time.sleep(max(end_time - time.monotonic(), 0))


def start_proxy(target: Node) -> str:
    """Return the flag that makes the relay reach target through a new proxy."""
    host, port = target["address"].rsplit(":", 1)
    listener = socket.create_server((host, 0))

    def accept_connections() -> None:
        while True:
            with contextlib.suppress(OSError):
                accepted, dialed = listener.accept()[0], socket.create_connection((host, int(port)))
                for arguments in (accepted, dialed, True), (dialed, accepted, False):
                    threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-address={target['name']}={host}:{listener.getsockname()[1]}"


def repeat_small_writes(broker: Node) -> None:
    connection = RedisConnection(broker)
    while True:
        connection.run_command("INCR", "job/2/counter")
        time.sleep(0.05)


def repeat_large_writes(cluster: Cluster, key: str, path: str) -> None:
    while True:
        cluster.run_client(LEAF_INDEX, "put", key, "--file", path)
        time.sleep(VALUE_BYTES / 2_000_000)


def get_parent_name(cluster: Cluster) -> str:
    with open(f"{cluster.directory}/logs/{cluster.brokers[LEAF_INDEX]['name']}.log") as file:
        return re.findall(r'"connected to parent".* parent=(\S+)', file.read())[-1]


with Cluster("--brokers", "4", "--fanout", "2") as cluster:
    leaf = cluster.brokers[LEAF_INDEX]
    cluster.restart_nodes(leaf)
    cluster.require_success(LEAF_INDEX, "put", "job/2/state", "0")
    relay = next(broker for broker in cluster.brokers if broker["name"] == get_parent_name(cluster))
    cluster.restart_nodes(relay, flags=[start_proxy(member) for member in cluster.members])
    cluster.require_success(cluster.brokers.index(relay), "get", "job/2/state")
    cluster.restart_nodes(leaf)
    cluster.require_success(LEAF_INDEX, "get", "job/2/state")
    if get_parent_name(cluster) != relay["name"]:
        abort_scenario("the leaf did not connect to its relay")
    value_path = cluster.scratch_directory + "/value"
    with open(value_path, "wb") as file:
        file.write(os.urandom(VALUE_BYTES))
    for index in range(WRITER_COUNT):
        threading.Thread(target=repeat_large_writes, args=(cluster, f"job/1/{index}", value_path), daemon=True).start()
        threading.Thread(target=repeat_small_writes, args=(leaf,), daemon=True).start()
    time.sleep(2)
    is_limited.set()
    time.sleep(OBSERVATION_SECONDS)
    statuses = [cluster.run_client(LEAF_INDEX, "list", "job/2/", timeout="3s")[0] for _ in range(5)]
    summary = f"listings exited with {statuses}, and the leaf's parent is {get_parent_name(cluster)}"
    check_condition(not any(statuses), f"{OBSERVATION_SECONDS} s after relay {relay['name']} became slow, {summary}")
exit_with_result(f"relay {relay['name']} is slow, {summary}")
