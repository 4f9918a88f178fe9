"""A write that starts seconds after the majority was lost must be refused (exit 75), and not end with an unknown
outcome (exit 3).

A leaf that was busy hedges a commit whose refusal is up to 200 ms late. With --control the leaf was idle, and so does
not hedge.
"""

import os
import signal
import sys
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result, get_metric

IS_CONTROL = "--control" in sys.argv

with Cluster("--brokers", "6", "--fanout", "2") as cluster:
    relays, leaf = cluster.brokers[:2], cluster.brokers[2]
    connection, end_time = RedisConnection(leaf), time.monotonic() + 4
    while not IS_CONTROL and time.monotonic() < end_time:
        connection.run_command("SET", "job/1/load", "1")
        time.sleep(0.002)
    statuses = cluster.get_member_statuses()
    cluster.kill_nodes(*sorted(cluster.members, key=lambda member: statuses[member["name"]]["role"] != "leader")[:2])
    time.sleep(4)
    for _ in range(3):
        hedge_count = get_metric(leaf, "rootcast_broker_hedges_total")
        put = cluster.start_client(2, "put", "job/1/key", "1", "--timeout", "3s")
        time.sleep(0.3)
        for relay in relays * 2:
            os.kill(relay["pid"], signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(relay["pid"], signal.SIGCONT)
        message = put.communicate()[1].strip()
        print(
            f"exit {put.returncode} after "
            f"{get_metric(leaf, 'rootcast_broker_hedges_total') - hedge_count:.0f} hedges: {message}"
        )
        check_condition(put.returncode == 75, f"a put that started without a leader exited with {put.returncode}")
exit_with_result("every put was refused")
