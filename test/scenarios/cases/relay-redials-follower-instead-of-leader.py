"""With one member dead, the follower's large packets to a relay are dropped. A client of that relay reads a value of
12 kB, which the leader can deliver.

With --control, the third member keeps running.
"""

import os
import re
import socket
import sys

from launcher import Cluster, wait_until
from lib.proxy import start_proxy
from lib.scenario import abort_scenario, check_condition, exit_with_result

MAX_PACKET_BYTES, RELAY_INDEX = 8950, 1


def copy_stream(source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
    """Stall the replies at their first large write, as a path with a wrong MTU does."""
    is_stalled = False
    while data := source.recv(65536):
        is_stalled = is_stalled or (not is_to_target and len(data) > MAX_PACKET_BYTES)
        if not is_stalled:
            destination.sendall(data)
    destination.shutdown(socket.SHUT_RDWR)


def list_parent_names() -> list[str]:
    return re.findall(r'msg="connected to parent" .*?parent=(\S+)', "\n".join(cluster.read_log(relay)))


with Cluster("--members", "3", "--brokers", "6", "--fanout", "3") as cluster:
    leader, follower, third = cluster.members
    relay = cluster.brokers[RELAY_INDEX]
    if cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the leader did not change")
    value = os.urandom(6000).hex()
    cluster.require_success(0, "put", "job/1/input", value)
    previous_count = len(list_parent_names())
    cluster.restart_nodes(relay, flags=[start_proxy(follower, copy_stream)])
    if not wait_until(lambda: list_parent_names()[previous_count:][-1:] == [follower["name"]], 30):
        abort_scenario("the relay did not reach its preferred parent")
    if "--control" not in sys.argv:
        cluster.kill_nodes(third)
    status, output = cluster.run_client(RELAY_INDEX, "get", "job/1/input", timeout="25s")
    message = f"the read failed for 25 s, with the parents {list_parent_names()[previous_count:]}: {output[:200]}"
    check_condition(status == 0 and output == value, message)
exit_with_result("the relay read the value through another member")
