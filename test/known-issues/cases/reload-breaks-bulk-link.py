"""A leaf whose relay accepts no new connection keeps that relay, and fails every listing, large read and large commit.

The relay's port changes in the cluster file, and the relay reloads first. With --control, the leaf reloads too.
"""

import os
import re
import signal
import socket
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv

with Cluster("--brokers", "4", "--fanout", "2") as cluster:
    relay, leaf = cluster.brokers[0], cluster.brokers[2]
    cluster.require_success(3, "put", "job/1/large", "--file", "-", input_text="x" * 5000)
    cluster.restart_nodes(leaf)
    cluster.require_success(2, "put", "job/1/small", "1")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        free_port = probe.getsockname()[1]
    with open(cluster.directory + "/dev.toml", "r+") as file:
        text = re.sub(r"port = \d+", f"port = {free_port}", file.read(), count=1)
        file.seek(0)
        file.write(text)
        file.truncate()
    for node in [relay, leaf] if IS_CONTROL else [relay]:
        os.kill(node["pid"], signal.SIGHUP)
    time.sleep(1)

    calls = [("get", "job/1/small"), ("list", "job/1/"), ("get", "job/1/large"), ("put", "job/1/other", "y" * 40000)]
    for call in calls:
        status, output = cluster.run_client(2, *call, timeout="12s")
        print(f"{call[0]} {call[1]}: exit {status} {output[:200] if status else ''}")
        check_condition(status == 0, f"{call[0]} {call[1]} exited with {status}")
exit_with_result("the leaf served every call")
