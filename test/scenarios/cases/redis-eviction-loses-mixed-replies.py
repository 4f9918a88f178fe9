"""Writes behind a failed command must not be applied after a client has stopped reading for 4 s.

Each connection sends SET data and 10,000 alternating PINGs and SETs during an outage of 5 s.
The client reads the first failure, and then nothing for 4 s.
Like ioredis, it resends the unanswered commands of a closed connection, unless it has read a line that is not RESP.
Meanwhile another client writes values of 500 kB and 5 MB. One further connection has 6 MB of unread replies before
its failure, so it is evicted while the failure is queued. With --control, the clients read without that pause.
"""

import contextlib
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import Cluster, Node
from lib.scenario import RedisConnection, check_condition, exit_with_result

PAUSE_SECONDS = 0 if "--control" in sys.argv else 4
CONNECTION_COUNT = 30
COMMAND_COUNT = 10_000


def run_pipeline(broker: Node, index: int, echo_count: int = 0) -> bool:
    """Return whether the connection was evicted."""
    commands = [b"PING\r\n", b"SET progress 1\r\n"] * (COMMAND_COUNT // 2)
    commands[-1] = b"SET job/%d/ready 1\r\n" % index
    connection = RedisConnection(broker)
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    # GET makes the command read first, so it fails without a commit.
    commands.insert(0, b"SET job/%d/data 1 GET\r\n" % index)
    commands[:0] = [b"ECHO %s\r\n" % (b"x" * 10_000)] * echo_count
    connection.socket.sendall(b"".join(commands))
    if echo_count:
        time.sleep(3 * PAUSE_SECONDS)
    else:
        check_condition(connection.reader.readline().startswith(b"-TRYAGAIN"), "SET data did not get TRYAGAIN")
        del commands[0]
        time.sleep(PAUSE_SECONDS)
    reply_count = 0
    with contextlib.suppress(ConnectionResetError):
        while reply_count < len(commands) and (line := connection.reader.readline()).endswith(b"\n"):
            if b"?reconnect" in line:
                return False
            reply_count += line != b"$10000\r\n"
    connection = RedisConnection(broker)
    connection.socket.sendall(b"".join(commands[reply_count:]))
    for _ in commands[reply_count:]:
        if connection.reader.readline() == b"$10000\r\n":
            connection.reader.readline()
    return reply_count < len(commands)


with Cluster("--members", "1", "--brokers", "1") as cluster, ThreadPoolExecutor(CONNECTION_COUNT + 1) as executor:
    [member] = cluster.members
    os.kill(member["pid"], signal.SIGSTOP)
    threading.Timer(5, os.kill, (member["pid"], signal.SIGCONT)).start()
    futures = [executor.submit(run_pipeline, cluster.brokers[0], index) for index in range(CONNECTION_COUNT)]
    futures.append(executor.submit(run_pipeline, cluster.brokers[0], CONNECTION_COUNT, 600))
    time.sleep(5)
    while not all(future.done() for future in futures):
        for value_bytes in 500_000, 5_000_000:
            RedisConnection(cluster.brokers[0]).run_command("SET", "other", "x" * value_bytes)
        time.sleep(0.2)
    for future in futures:
        future.result()
    check_condition(futures[-1].result() or not PAUSE_SECONDS, "the connection with 6 MB unread was not evicted")
    keys = set(cluster.require_success(0, "list", "job/").splitlines())
    applied_count = sum(key.endswith("/ready") and key.replace("/ready", "/data") not in keys for key in keys)
    check_condition(applied_count == 0, f"{applied_count} writes were applied without the failed write before them")
exit_with_result("no write was applied behind a failed write")
