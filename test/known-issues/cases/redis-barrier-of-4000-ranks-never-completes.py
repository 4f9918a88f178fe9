"""A barrier whose 4,000 ranks all use one gateway never completes, although the gateway accepts 4,096 connections. With
--control it has 3,000 ranks.
"""

import resource
import sys
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

RANK_COUNT = 3000 if "--control" in sys.argv else 4000
hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 16384), hard_limit))

with Cluster("--brokers", "2") as cluster:
    broker = cluster.brokers[0]
    observer = RedisConnection(broker, 30)
    connections = [RedisConnection(broker, 30) for _ in range(RANK_COUNT)]
    for rank, connection in enumerate(connections):
        connection.send_command("ROOTCAST.BARRIER", "job/1/ready", rank, RANK_COUNT, 15000, "ID", f"{rank:032}")
    time.sleep(3)
    reply = observer.run_command("SET", "other/key", 1)
    check_condition(reply == b"+OK", f"meanwhile a SET on another connection returned {reply}")
    errors = [reply for reply in (connection.reader.readline() for connection in connections) if reply.startswith(b"-")]
    overloads = [error for error in errors if b"overloaded" in error]
    check_condition(
        not errors,
        f"all {RANK_COUNT} ranks called the barrier, and {len(errors)} got an error after 15 s, such as "
        f"{(overloads or errors)[:1]}",
    )
exit_with_result("every rank was released")
