"""Writes that were refused behind an aborted barrier must not be applied after the broker's crash.

The client sends a barrier and writes, and computes while the broker restarts. Like ioredis,
it then reads the replies and resends the unanswered commands. With --control, there are under 128 commands.
"""

import os
import signal
import sys
import time

from launcher import Cluster, wait_for_exit, wait_until
from lib.scenario import RedisConnection, check_condition, exit_with_result

WRITE_COUNT = 100 if "--control" in sys.argv else 200

with Cluster("--members", "1", "--brokers", "1") as cluster:
    [broker] = cluster.brokers
    commands = [b"ROOTCAST.BARRIER job/1/ready 0 2 50 ID 0123456789abcdef\r\n"]
    commands += [b"SET job/1/%d value\r\n" % index for index in range(WRITE_COUNT)]
    connection = RedisConnection(broker)
    connection.socket.sendall(b"".join(commands))
    time.sleep(2)
    os.kill(broker["pid"], signal.SIGKILL)
    wait_for_exit(broker["pid"], 10)
    cluster.start_nodes(broker)
    wait_until(lambda: os.path.exists(broker["resp_socket"]), 10)
    cluster.require_success(0, "list", "job/1/")
    unanswered_commands = commands[len(connection.reader.readlines()) :]
    connection = RedisConnection(broker)
    connection.socket.sendall(b"".join(unanswered_commands))
    for _ in unanswered_commands:
        connection.reader.readline()
    applied_count = len(cluster.require_success(0, "list", "job/1/").splitlines())
    message = f"{applied_count} of {WRITE_COUNT} writes behind the aborted barrier were applied"
    check_condition(applied_count == 0, message)
exit_with_result("every write behind the aborted barrier was refused")
