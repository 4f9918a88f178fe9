"""No write may be applied behind an aborted barrier if the client queued it before it read any reply.

The client is an event loop that pauses its sends for 1 s at a full socket, and reads meanwhile.
With --control, it resumes after one read.
"""

import sys

from launcher import Cluster
from lib.scenario import RedisConnection, exit_with_result
from lib.writers import check_writes_behind_aborted_barrier

READS_PER_PAUSE = 1 if "--control" in sys.argv else 10

with Cluster("--members", "1", "--brokers", "1") as cluster:
    connection = RedisConnection(cluster.brokers[0])
    connection.run_command("PING")
    check_writes_behind_aborted_barrier(cluster, connection, reads_per_pause=READS_PER_PAUSE)
exit_with_result("every write behind the aborted barrier was refused")
