"""One failed command must not make a healthy store refuse the writes of node-redis indefinitely.

Four tasks on one connection read a value of 400 kB in a loop, and two retry a write.
With --control, the value has 400 bytes.
"""

import sys
import time
from collections import deque

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

VALUE_BYTES = 400 if "--control" in sys.argv else 400_000
TASK_COMMANDS = [b"GET value\r\n"] * 4 + [b"SET key %s\r\n" % (b"v" * 10_000)] * 2

with Cluster("--members", "1", "--brokers", "1") as cluster:
    connection = RedisConnection(cluster.brokers[0])
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
    connection.run_command("SET", "value", "v" * VALUE_BYTES)
    pending = deque([b"", *TASK_COMMANDS])  # The failed command is not retried.
    connection.socket.sendall(b"ROOTCAST.WAITKEY absent 5\r\n" + b"".join(pending))
    incomplete, has_written, deadline = b"", False, time.monotonic() + 5
    while not has_written and time.monotonic() < deadline:
        time.sleep(0.01)
        *lines, incomplete = (incomplete + connection.socket.recv(1 << 20)).split(b"\r\n")
        has_written = b"+OK" in lines
        answered = [command for line in lines if not line.startswith(b"$") and (command := pending.popleft())]
        pending.extend(answered)
        connection.socket.sendall(b"".join(answered))
    check_condition(has_written, "every write was refused for 5 s")
exit_with_result("a write succeeded")
