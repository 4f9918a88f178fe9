"""No write may be applied behind an aborted barrier if the client queued it before it read any reply.

The client is an event loop whose SO_SNDBUF is 16 KiB. With --control, the buffer has the default size.
"""

import socket
import sys

from launcher import Cluster
from lib.scenario import RedisConnection, exit_with_result
from lib.writers import check_writes_behind_aborted_barrier

with Cluster("--members", "1", "--brokers", "1") as cluster:
    connection = RedisConnection(cluster.brokers[0])
    connection.run_command("PING")
    if "--control" not in sys.argv:
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
    check_writes_behind_aborted_barrier(cluster, connection, reads_per_pause=1)
exit_with_result("every write behind the aborted barrier was refused")
