"""A write that starts without a majority has an unknown outcome if its leaf sent it through two relays.

The relays pause for moments, to cause hedges. The bug is rare, so a pass proves nothing.
With --control, each leaf's parent is a member.
"""

import os
import random
import signal
import sys
import threading
import time

from lib.scenario import Cluster, Node, RedisConnection, abort_scenario, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
RELAY_COUNT, CONNECTIONS_PER_LEAF, OBSERVATION_SECONDS = 4, 20, 20
stop_event = threading.Event()
failures: list[tuple[float, bytes]] = []


def repeat_writes(broker: Node) -> None:
    connection = RedisConnection(broker, 30)
    while not stop_event.wait(0.02):
        start_time = time.monotonic()
        if (reply := connection.run_command("SET", "job/1/key", "1")).startswith(b"-"):
            failures.append((start_time, reply))


with Cluster("--members", "3", "--brokers", "10", "--fanout", "16" if IS_CONTROL else "2") as cluster:
    relays, leaves = cluster.brokers[:RELAY_COUNT], cluster.brokers[RELAY_COUNT:]
    writers = [threading.Thread(target=repeat_writes, args=(leaf,)) for leaf in leaves * CONNECTIONS_PER_LEAF]
    for writer in writers:
        writer.start()
    time.sleep(5)
    cluster.kill_nodes(*cluster.members[:2])
    first_checked_time = time.monotonic() + 5
    time.sleep(5)
    while time.monotonic() < first_checked_time + OBSERVATION_SECONDS:
        relay = random.choice(relays)
        os.kill(relay["pid"], signal.SIGSTOP)
        time.sleep(0.05)
        os.kill(relay["pid"], signal.SIGCONT)
        time.sleep(0.2)
    stop_event.set()
    for writer in writers:
        writer.join()
replies = [reply for start_time, reply in failures if start_time >= first_checked_time]
if not replies:
    abort_scenario("no write failed without a majority")
unknown_count = sum(b"two relays" in reply for reply in replies)
check_condition(unknown_count == 0, f"{unknown_count} of {len(replies)} writes had an unknown outcome after a hedge")
exit_with_result(f"none of {len(replies)} writes had an unknown outcome after a hedge")
