"""One failed command must not make a healthy store refuse a client's writes indefinitely.

Like an ioredis program that does not await pipeline.exec(), the client repeats: read all
available replies, send a pipeline of 200 kB, compute for 50 ms. It reconnects after a line that is not RESP.
With --control, each pipeline has 20 kB.
"""

import contextlib
import socket
import sys
import time

from launcher import Cluster, Node
from lib.scenario import RedisConnection, check_condition, exit_with_result

WRITE_COUNT, COMMAND_BYTES = 200, 100 if "--control" in sys.argv else 1000
COMMAND = b"INCR count".ljust(COMMAND_BYTES - 2) + b"\r\n"
PIPELINE_COUNT, COMPUTE_SECONDS = 200, 0.05


def open_connection(broker: Node) -> RedisConnection:
    connection = RedisConnection(broker)
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    connection.socket.setblocking(True)
    return connection


with Cluster("--members", "1", "--brokers", "1") as cluster:
    cluster.require_success(0, "put", "count", "0")
    connection = open_connection(cluster.brokers[0])
    for index in range(PIPELINE_COUNT):
        replies = b""
        with contextlib.suppress(BlockingIOError):
            while (
                len(chunk := connection.socket.recv(65536, socket.MSG_DONTWAIT)) == 65536
            ):  # libuv stops after a short read.
                replies += chunk
            replies += chunk
        if b"?reconnect" in replies:
            connection.close()
            connection = open_connection(cluster.brokers[0])
        failing_command = b"" if index else b"ROOTCAST.WAITKEY absent 5\r\n"
        connection.socket.sendall(failing_command + COMMAND * WRITE_COUNT)
        time.sleep(COMPUTE_SECONDS)
    refused_count = PIPELINE_COUNT - int(cluster.require_success(0, "get", "count")) // WRITE_COUNT
    message = f"{refused_count} of {PIPELINE_COUNT} pipelines were refused after one timeout"
    check_condition(refused_count <= PIPELINE_COUNT // 2, message)
exit_with_result("the client's writes were accepted again")
