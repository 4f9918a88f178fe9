"""One failed command must not make a healthy store refuse the retries of node-redis indefinitely.

2,000 tasks share a connection. Each sends its write again as soon as it has read a refusal. With --control, there are 20 tasks.
"""

import sys
import time

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

TASK_COUNT, COMMAND = 20 if "--control" in sys.argv else 2000, b"INCR job/1/count\r\n"

with Cluster("--members", "1", "--brokers", "1") as cluster:
    connection = RedisConnection(cluster.brokers[0])
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
    connection.socket.sendall(b"ROOTCAST.WAITKEY absent 5\r\n" + COMMAND * TASK_COUNT)
    incomplete, finished_count, deadline = b"", 0, time.monotonic() + 3
    while finished_count < TASK_COUNT and time.monotonic() < deadline:
        time.sleep(0.01)
        *replies, incomplete = (incomplete + connection.socket.recv(1 << 20)).split(b"\r\n")
        finished_count += sum(reply.startswith(b":") for reply in replies)
        connection.socket.sendall(COMMAND * sum(reply.startswith(b"-TRYAGAIN not run") for reply in replies))
    check_condition(finished_count == TASK_COUNT, f"{TASK_COUNT - finished_count} tasks were still refused after 3 s")
exit_with_result("every task's retry succeeded")
