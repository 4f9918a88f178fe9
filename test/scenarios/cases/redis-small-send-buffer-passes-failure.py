"""No write may be applied behind an aborted barrier if the client queued it before it read any reply.

The client is an event loop whose SO_SNDBUF is 16 KiB. With --control, the buffer has the default size.
"""

import contextlib
import socket
import sys
import time

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

WRITE_COUNT = 1000

with Cluster("--members", "1", "--brokers", "1") as cluster:
    connection = RedisConnection(cluster.brokers[0])
    connection.run_command("PING")
    if "--control" not in sys.argv:
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
    connection.socket.setblocking(False)
    commands = [b"ROOTCAST.BARRIER job/1/ready 0 2 50\r\n"]
    commands += [b"SET job/1/%d value\r\n" % index for index in range(WRITE_COUNT)]
    replies = b""
    # Unlike ioredis, the client sends its remaining commands even after the line that ends the connection.
    while commands or (replies.count(b"\n") <= WRITE_COUNT and b"?reconnect" not in replies):
        with contextlib.suppress(BlockingIOError):
            while commands:
                connection.socket.send(commands[0])
                del commands[0]
        time.sleep(0.1)
        with contextlib.suppress(BlockingIOError):
            replies += connection.socket.recv(1 << 20)
    time.sleep(0.5)  # A write that was sent last would commit meanwhile.
    applied_count = len(cluster.require_success(0, "list", "job/1/").splitlines())
    message = f"{applied_count} of {WRITE_COUNT} writes behind the aborted barrier were applied"
    check_condition(applied_count == 0, message)
exit_with_result("every write behind the aborted barrier was refused")
