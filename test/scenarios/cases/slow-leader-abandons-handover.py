"""A leader with a slow link abandons every handover while clients write values of 2 MB, so it keeps leading.

Its links to the followers share 800 kB/s.
With --control, the writers send about as many bytes in values of 30 kB.
"""

import contextlib
import os
import socket
import sys
import threading
import time

from launcher import Cluster, Node, wait_until
from lib.scenario import RedisConnection, abort_scenario, check_condition, exit_with_result, get_metric

VALUE_BYTES = 30_000 if "--control" in sys.argv else 2_000_000
BYTES_PER_SECOND, CHUNK_BYTES, WRITER_COUNT, OBSERVATION_SECONDS = 800_000, 5000, 4, 20
is_limited, link_lock = threading.Event(), threading.Lock()


def copy_stream(source: socket.socket, destination: socket.socket, is_from_leader: bool) -> None:
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(CHUNK_BYTES):
            if is_from_leader and is_limited.is_set():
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
    """Return the flag that makes the leader reach target through a new proxy."""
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
        cluster.run_client(0, "put", key, "--file", path)
        time.sleep(VALUE_BYTES / 2_000_000)


with Cluster("--brokers", "2") as cluster:
    leader, *followers = cluster.members
    cluster.restart_nodes(leader, flags=[start_proxy(follower) for follower in followers])
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    value_path = cluster.scratch_directory + "/value"
    with open(value_path, "wb") as file:
        file.write(os.urandom(VALUE_BYTES))
    for index in range(WRITER_COUNT):
        threading.Thread(target=repeat_large_writes, args=(cluster, f"job/1/{index}", value_path), daemon=True).start()
        threading.Thread(target=repeat_small_writes, args=(cluster.brokers[1],), daemon=True).start()
    time.sleep(8)  # A new leader does not hand over for 5 s, nor during a burst of load.
    is_limited.set()
    start_time = time.monotonic()
    has_handed_over = wait_until(lambda: not get_metric(leader, "rootcast_member_is_leader"), OBSERVATION_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    ranks = [
        cluster.start_client(rank, "barrier", "job/2/step", "--rank", str(rank), "--size", "2", "--timeout", "20s")
        for rank in range(2)
    ]
    statuses = [process.wait() for process in ranks]
    with open(f"{cluster.directory}/logs/{leader['name']}.log") as file:
        attempt_count = file.read().count("handing over leadership")
    role = "leader" if get_metric(leader, "rootcast_member_is_leader") else "follower"
    check_condition(
        has_handed_over,
        f"the slow leader still led after {OBSERVATION_SECONDS} s; a barrier then exited with {statuses}; "
        f"after {time.monotonic() - start_time:.0f} s its role is {role}, and it has started {attempt_count} handovers",
    )
exit_with_result(f"the slow leader handed over after {elapsed_seconds:.1f} s")
