"""Brokers leave a follower whose own connections to the leader are dropped, as by a firewall rule for the leader's
port.

With --control, the leader's connections to that follower are dropped too.
"""

import re
import socket
import sys
import time

from launcher import Cluster, Node, wait_until
from lib.proxy import start_proxy
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

RECOVERY_TIMEOUT_SECONDS = 30
is_control, is_cut = "--control" in sys.argv, False


def copy_stream(source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
    while data := source.recv(65536):
        if not is_cut:
            destination.sendall(data)
    destination.shutdown(socket.SHUT_RDWR)


def get_parent_name(broker: Node) -> str:
    return re.findall(r'msg="connected to parent" .*?parent=(\S+)', "\n".join(cluster.read_log(broker)))[-1]


with Cluster("--members", "3", "--brokers", "6", "--fanout", "3") as cluster:
    leader, follower, _ = cluster.members
    relay, leaf_index = cluster.brokers[1], 4
    cluster.restart_nodes(follower, flags=[start_proxy(leader, copy_stream)])
    if is_control:
        cluster.wait_for_members(20)
        cluster.restart_nodes(leader, flags=[start_proxy(follower, copy_stream)])
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    cluster.restart_nodes(*cluster.brokers)
    time.sleep(2)
    expected_parents = [follower["name"], relay["name"]]
    if not wait_until(
        lambda: [get_parent_name(relay), get_parent_name(cluster.brokers[leaf_index])] == expected_parents, 30
    ):
        abort_scenario("the brokers did not reach their preferred parents")
    holder = cluster.start_client(leaf_index, "lock", "locks/backup", "--", "sleep", "15")
    assert wait_until(lambda: cluster.require_success(leaf_index, "list", "locks/", "--count") == "1", 10)

    is_cut, start_time = True, time.monotonic()
    while True:
        status, message = cluster.run_client(leaf_index, "list", "locks/", timeout="2s")
        if status == 0 or time.monotonic() - start_time > RECOVERY_TIMEOUT_SECONDS:
            break
    print(f"after {time.monotonic() - start_time:.0f} s, the parent of {relay['name']} is {get_parent_name(relay)}")
    check_condition(status == 0, f"no Latest read succeeded for {RECOVERY_TIMEOUT_SECONDS} s: {message}")
    status, message = cluster.run_client(
        leaf_index, "barrier", "job/1/start", "--rank", "0", "--size", "1", timeout="5s"
    )
    check_condition(status == 0, f"a barrier of one rank failed: {message}")
    status, message = cluster.run_client(leaf_index, "put", "job/1/key", "value")
    check_condition(status == 0, f"a put failed: {message}")
    status = wait_for_exit(holder, 20)
    check_condition(
        status == 0, f"the lock holder exited with status {status}: {status and holder.stderr.read().strip()}"
    )
exit_with_result("the brokers left the follower, and the holder kept its lock")
