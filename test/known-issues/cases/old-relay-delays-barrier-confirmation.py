"""An answer to a barrier's challenge that is delayed must not count over 10 s after its machine has died.

A proxy buffers what a relay of release 0.6.0 sends, including its leaf's answer. The leaf and its rank then die, and
the proxy delivers the bytes 15 s later. With --control, the relay has the current release. Needs git, go, and the
history of $ROOTCAST_SOURCE.
"""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
import time

from lib.deployment import allocate_address
from lib.scenario import Cluster, abort_scenario, check_condition, exit_with_result

RELEASE_0_6_0_COMMIT = "6027d1d"
is_uplink_open, is_downlink_open = threading.Event(), threading.Event()


def split_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def copy_bytes(source: socket.socket, destination: socket.socket, is_open: threading.Event) -> None:
    buffered = b""
    source.settimeout(0.01)
    while True:
        try:
            data = source.recv(65536)
        except OSError:
            data = b""
        buffered += data
        if is_open.is_set() and buffered:
            with contextlib.suppress(OSError):
                destination.sendall(buffered)
            buffered = b""
        elif not data:
            time.sleep(0.005)


def start_proxy(target_address: str) -> str:
    address = allocate_address()
    listener = socket.create_server(split_address(address))

    def accept_connections() -> None:
        while True:
            accepted, _ = listener.accept()
            dialed = socket.create_connection(split_address(target_address))
            for arguments in ((accepted, dialed, is_uplink_open), (dialed, accepted, is_downlink_open)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return address


def build_previous_release(output_directory: str) -> str:
    os.mkdir(output_directory)
    archive = subprocess.check_output(["git", "-C", os.environ["ROOTCAST_SOURCE"], "archive", RELEASE_0_6_0_COMMIT])
    subprocess.run(["tar", "-x", "-C", output_directory], input=archive, check=True)
    subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "./cmd/rootcast"], cwd=output_directory, check=True)
    return output_directory + "/rootcast"


with Cluster("--members", "1", "--brokers", "3", "--fanout", "2") as cluster:
    is_uplink_open.set()
    is_downlink_open.set()
    [member], (relay, _, leaf) = cluster.members, cluster.brokers
    if "--control" not in sys.argv:
        relay["argv"][0] = build_previous_release(cluster.scratch.name + "/previous")
    cluster.restart_nodes(relay, flags=[f"--peer-address={member['name']}={start_proxy(member['address'])}"])
    # For 10 s after a pause of the leader, every hold is challenged.
    os.kill(member["pid"], signal.SIGSTOP)
    time.sleep(1.2)
    os.kill(member["pid"], signal.SIGCONT)
    cluster.require_success(0, "put", "job/1/ready", "1")
    cluster.restart_nodes(leaf)
    cluster.require_success(2, "put", "job/1/ready", "2")
    arguments = ["barrier", "job/1/step", "--size", "2", "--timeout", "22s"]
    dead_rank = cluster.start_client(2, *arguments, "--rank", "0")
    time.sleep(1)
    is_uplink_open.clear()
    live_rank = cluster.start_client(1, *arguments, "--rank", "1")
    time.sleep(0.5)
    cluster.kill_nodes(leaf)
    dead_rank.kill()
    time.sleep(15)
    if live_rank.poll() is not None:
        abort_scenario("the barrier ended before the proxy delivered the answer")
    is_uplink_open.set()
    check_condition(live_rank.wait() != 0, "the barrier completed with a rank that had been dead for 15 s")
exit_with_result("the delayed answer completed no round")
