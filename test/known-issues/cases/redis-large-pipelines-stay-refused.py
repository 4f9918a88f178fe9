"""One failed command must not make a healthy store refuse a connection's writes indefinitely.

Like an ioredis program that does not await pipeline.exec(), the client repeats: read all
available replies, send a pipeline of 200 kB, compute for 50 ms. With --control, each pipeline has 20 kB.
"""

import contextlib
import sys
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

WRITE_COUNT, COMMAND_BYTES = 200, 100 if "--control" in sys.argv else 1000
COMMAND = b"INCR count".ljust(COMMAND_BYTES - 2) + b"\r\n"
PIPELINE_COUNT, COMPUTE_SECONDS = 200, 0.05

with Cluster("--members", "1", "--brokers", "1") as cluster:
    connection = RedisConnection(cluster.brokers[0])
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    connection.run_command("SET", "count", "0")
    connection.socket.setblocking(False)
    for index in range(PIPELINE_COUNT):
        with contextlib.suppress(BlockingIOError):
            while len(connection.socket.recv(65536)) == 65536:  # libuv stops after a short read.
                pass
        failing_command = b"" if index else b"ROOTCAST.WAITKEY absent 5\r\n"
        connection.socket.sendall(failing_command + COMMAND * WRITE_COUNT)
        time.sleep(COMPUTE_SECONDS)
    refused_count = PIPELINE_COUNT - int(cluster.require_success(0, "get", "count")) // WRITE_COUNT
    message = f"{refused_count} of {PIPELINE_COUNT} pipelines were refused after one timeout"
    check_condition(refused_count <= PIPELINE_COUNT // 2, message)
exit_with_result("the connection accepted writes again")
