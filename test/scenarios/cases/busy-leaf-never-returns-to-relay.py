"""Leaves whose clients write and read continuously return to their relays after those restart.

With --control, the same load runs on the relays' own sockets, so the leaves are idle.
"""

import re
import sys
import time

from launcher import Cluster, Node, wait_until
from lib.scenario import RedisConnection, abort_scenario, check_condition, exit_with_result, start_thread

RETURN_TIMEOUT_SECONDS = 45  # A leaf dials a preferred parent every 5 s on average.
is_control = "--control" in sys.argv


def get_parent_name(leaf: Node) -> str:
    return re.findall(r'msg="connected to parent" .*?parent=(\S+)', "\n".join(cluster.read_log(leaf)))[-1]


def write_and_read(broker: Node) -> None:
    connection = RedisConnection(broker)
    while True:
        connection.run_command("INCR", broker["name"])
        if connection.run_command("GET", broker["name"]).startswith(b"-SOCKET"):
            return


def list_displaced_leaves() -> dict[str, str]:
    parents = {leaf["name"]: get_parent_name(leaf) for leaf in leaves}
    return {name: parent for name, parent in parents.items() if parent != preferred_parents[name]}


with Cluster("--members", "3", "--brokers", "42", "--fanout", "6") as cluster:
    relays, leaves = cluster.brokers[:6], cluster.brokers[6:]
    preferred_parents = {
        f"broker{number}": relay
        for relay, numbers in re.findall(r"(broker\d+) \(relay.*\n +broker\[(.*)\]", cluster.run_admin("topology")[1])
        for first, _, last in (part.partition("-") for part in numbers.split(","))
        for number in range(int(first), int(last or first) + 1)
    }
    # Each relay keeps one leaf, so that the runs of the relays are independent.
    leaves = list({preferred_parents[leaf["name"]]: leaf for leaf in leaves}.values())
    cluster.kill_nodes(*(broker for broker in cluster.brokers[6:] if broker not in leaves))
    if not wait_until(lambda: not list_displaced_leaves(), 30):
        abort_scenario("the leaves did not reach their relays before the fault")
    cluster.kill_nodes(*relays)
    wait_until(lambda: len(list_displaced_leaves()) == len(leaves), 10)
    cluster.start_nodes(*relays)
    for relay in relays if is_control else ():
        cluster.require_success(cluster.brokers.index(relay), "put", "ready", "")
    for broker in relays if is_control else leaves:
        start_thread(write_and_read, broker)
    start_time = time.monotonic()
    while list_displaced_leaves() and time.monotonic() - start_time < RETURN_TIMEOUT_SECONDS:
        time.sleep(0.5)
    displaced = list_displaced_leaves()
    print(f"after {time.monotonic() - start_time:.0f} s, {len(displaced)} of {len(leaves)} leaves have another parent")
    check_condition(
        not displaced, f"{RETURN_TIMEOUT_SECONDS} s after their relays restarted, the leaves' parents are {displaced}"
    )
exit_with_result("every leaf returned to its relay")
