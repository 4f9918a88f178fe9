"""No write may be applied behind a failed command if the client queued it before it read any reply.

Like node-redis, the client writes 16 KiB in each iteration of its event loop, and sends its unwritten
commands after a reconnect. It sends no library name. With --control, it names itself node-redis.
"""

import contextlib
import socket
import sys
import time

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

WRITE_COUNT, BATCH_COUNT = 1000, 17

with Cluster("--members", "1", "--brokers", "1") as cluster:
    commands = [b"ROOTCAST.WAITKEY absent 5\r\n"]
    commands += [b"SET job/1/%d %s\r\n" % (index, b"v" * 1024) for index in range(WRITE_COUNT)]
    while commands:
        connection, replies = RedisConnection(cluster.brokers[0]), b""
        if "--control" in sys.argv:
            connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
        connection.socket.setblocking(True)
        while commands and b"?reconnect" not in replies:
            connection.socket.sendall(b"".join(commands[:BATCH_COUNT]))
            del commands[:BATCH_COUNT]
            time.sleep(0.05)
            with contextlib.suppress(BlockingIOError):
                replies = connection.socket.recv(1 << 20, socket.MSG_DONTWAIT)
    applied_count = len(cluster.require_success(0, "list", "job/1/").splitlines())
    check_condition(applied_count == 0, f"{applied_count} of {WRITE_COUNT} writes behind the failure were applied")
exit_with_result("every write behind the failure was refused")
