"""One failed command must not make a healthy store refuse the retries of node-redis indefinitely.

Tasks share a connection. Each sends its write again as soon as it has read a refusal. With --control, no command fails.
"""

import sys
import time

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

FAILING_COMMAND = b"" if "--control" in sys.argv else b"ROOTCAST.WAITKEY absent 5\r\n"

with Cluster("--members", "1", "--brokers", "1") as cluster:
    for task_count, value_bytes in (2, 10_000), (20, 1000), (2000, 1):
        connection, command = RedisConnection(cluster.brokers[0]), b"SET key %s\r\n" % (b"v" * value_bytes)
        connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
        connection.socket.sendall(FAILING_COMMAND + command * task_count)
        incomplete, finished_count, deadline = b"", 0, time.monotonic() + 10
        while finished_count < task_count and time.monotonic() < deadline:
            time.sleep(0.01)
            *replies, incomplete = (incomplete + connection.socket.recv(1 << 20)).split(b"\r\n")
            finished_count += replies.count(b"+OK")
            connection.socket.sendall(command * sum(reply.startswith(b"-TRYAGAIN not run") for reply in replies))
        check_condition(finished_count == task_count, f"{finished_count} of {task_count} tasks succeeded within 10 s")
exit_with_result("every task's retry succeeded")
