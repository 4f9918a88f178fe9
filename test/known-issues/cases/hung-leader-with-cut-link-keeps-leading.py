"""A leader whose disk hangs must give way to two healthy members, also if it reaches only one of them.

Proxies carry the traffic between the leader and one follower, and stop forwarding. Commits continue through the other
follower. Then the leader's file system is frozen. With --control, the proxies keep forwarding. Needs root and a loop
device.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time

from lib.scenario import Cluster, Node, abort_scenario, check_condition, exit_with_result, wait_until

OBSERVATION_SECONDS = 35
is_cut = threading.Event()


def run_command(*argv: str) -> None:
    subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            if not is_cut.is_set():
                destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener: socket.socket, target: tuple[str, int]) -> None:
    while True:
        with contextlib.suppress(OSError):
            accepted, dialed = listener.accept()[0], socket.create_connection(target)
            for pair in (accepted, dialed), (dialed, accepted):
                threading.Thread(target=copy_stream, args=pair, daemon=True).start()


def start_proxy(member: Node) -> str:
    """Return the flag that makes a node dial member through a new proxy."""
    host, port = member["address"].rsplit(":", 1)
    listener = socket.create_server((host, 0))
    threading.Thread(target=accept_connections, args=(listener, (host, int(port))), daemon=True).start()
    return f"--peer-address={member['name']}={host}:{listener.getsockname()[1]}"


with Cluster("--brokers", "1") as cluster, contextlib.ExitStack() as cleanup:
    leader, _, follower = cluster.members
    mount = cluster.directory + "/mount"
    os.mkdir(mount)
    run_command("truncate", "-s", "200M", mount + ".image")
    run_command("mkfs.ext4", "-q", mount + ".image")
    run_command("mount", "-o", "loop", mount + ".image", mount)
    cleanup.callback(subprocess.run, ["umount", "-l", mount])
    cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount], stderr=subprocess.DEVNULL)
    cluster.kill_nodes(leader, follower)
    run_command("cp", "-a", leader["data_dir"], mount + "/data")
    cluster.start_nodes(leader, flags=("--data-dir", mount + "/data", start_proxy(follower)))
    cluster.start_nodes(follower, flags=(start_proxy(leader),))
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    if "--control" not in sys.argv:
        is_cut.set()
    time.sleep(3)
    cluster.require_success(0, "put", "job/1/state", "1")
    if cluster.get_member_statuses()[leader["name"]]["role"] != "leader":
        abort_scenario("the leader changed before its disk hung")
    run_command("fsfreeze", "--freeze", mount)
    start_time = time.monotonic()
    has_committed = wait_until(
        lambda: cluster.run_client(0, "put", "job/1/state", "2", timeout="3s")[0] == 0, OBSERVATION_SECONDS
    )
    elapsed_seconds = time.monotonic() - start_time
    roles = {name: member["role"] for name, member in cluster.get_member_statuses().items()}
    check_condition(
        has_committed,
        f"writes failed for {elapsed_seconds:.0f} s, although two members are healthy and connected; roles: {roles}",
    )
    exit_with_result(f"a write succeeded after {elapsed_seconds:.1f} s; roles: {roles}")
