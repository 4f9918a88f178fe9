"""Under `grant --rate`, writes must wait for their turn, and not fail, if that turn is far within their timeout.

A user with 100 commits a second keeps 81 SETs in flight on two brokers: 8 pipelines of 10, and a single one. That
is a wait of 0.8 s, and the gateway's timeout is 4 s. With --control, 81 connections each send single SETs.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

USER = 2001
RATE = 100
DURATION_SECONDS = 20
PIPELINE_LENGTHS = [1] * 81 if "--control" in sys.argv else [1] + [10] * 8


def send_pipelines(connection: RedisConnection, length: int) -> list[bytes]:
    replies, deadline = [], time.monotonic() + DURATION_SECONDS
    # The name keeps the connection open after a failure.
    assert connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py") == b"+OK"
    while time.monotonic() < deadline:
        connection.socket.sendall(b"".join(b"SET job/1/%d value\r\n" % index for index in range(length)))
        replies += [connection.reader.readline().rstrip() for _ in range(length)]
    return replies


with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "grant", USER, "job/1/", "--rate", RATE)
    os.seteuid(USER)
    connections = [RedisConnection(cluster.brokers[index % 2]) for index in range(len(PIPELINE_LENGTHS))]
    os.seteuid(0)
    with ThreadPoolExecutor(len(connections)) as pool:
        results = list(pool.map(send_pipelines, connections, PIPELINE_LENGTHS))
    errors = [reply for replies in results for reply in replies if reply != b"+OK"]
    total_count = sum(map(len, results))
    check_condition(
        not errors,
        f"{len(errors)} of {total_count} SETs failed, and {len(results[0]) - results[0].count(b'+OK')} of the "
        f"{len(results[0])} single ones: {errors[:1]}",
    )
exit_with_result(f"all {total_count} SETs succeeded")
