"""When announcements are over 10 s late, a token read of a large value or of a long listing never pulls a newer
version.

With --control, the same reads follow a read of an uncached key, which does pull one.
"""

import os
import sys
import time

from lib.scenario import MEBIBYTE, Cluster, RedisConnection, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv

with Cluster("--brokers", "3") as cluster:
    for broker in cluster.brokers[:2]:
        cluster.restart_nodes(broker, flags=["--announce-delay", "2m"])
    writer, output_path = RedisConnection(cluster.brokers[2], timeout_seconds=30), cluster.directory + "/value"
    assert writer.run_command("SET", "job/1/model", os.urandom(12 * MEBIBYTE)) == b"+OK"
    assert (
        writer.run_command("MSET", *[field for index in range(5000) for field in (f"job/1/rank/{index}", "x")])
        == b"+OK"
    )
    token = cluster.require_success(2, "put", "job/1/step", "1")
    calls = [
        ("get", "job/1/model", "--token", token, "--output", output_path),
        ("list", "job/1/rank/", "--token", token),
    ]
    for broker_index, call in enumerate(calls):
        cluster.require_success(broker_index, *call)

    assert writer.run_command("SET", "job/1/model", os.urandom(12 * MEBIBYTE)) == b"+OK"
    time.sleep(18)  # The pin of the first listing and the members' history have expired.
    for broker_index, call in enumerate(calls):
        if IS_CONTROL:
            cluster.require_success(broker_index, "get", "job/1/step", "--token", token)
        status, output = cluster.run_client(broker_index, *call, timeout="15s")
        print(f"{call[0]} {call[1]}: exit {status} {output[:250] if status else ''}")
        check_condition(status == 0, f"{call[0]} {call[1]} exited with {status} after 15 s on a healthy store")
exit_with_result("both reads succeeded")
