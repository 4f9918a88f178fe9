"""ROOTCAST.WAITKEY has its connection closed as stalled while the gateway itself fetches the value over a slow link.

The trigger is a second waiter for the same large value. With --control the waiters send their commands one after
another.
"""

import concurrent.futures
import os
import sys

from lib.scenario import MEBIBYTE, Cluster, Node, RedisConnection, check_condition, exit_with_result

VALUE = os.urandom(12 * MEBIBYTE)


def wait_for_value(broker: Node) -> str | bytes:
    reply = RedisConnection(broker, timeout_seconds=70).run_command("ROOTCAST.WAITKEY", "job/1/model", 60000)
    return "the value" if reply == VALUE else reply[:80] or "end of stream"


with Cluster("--brokers", "2", "--link-delay", "500ms") as cluster:
    with concurrent.futures.ThreadPoolExecutor(1 if "--control" in sys.argv else 4) as executor:
        futures = [executor.submit(wait_for_value, cluster.brokers[0]) for _ in range(4)]
        assert (
            RedisConnection(cluster.brokers[1], timeout_seconds=30).run_command("SET", "job/1/model", VALUE) == b"+OK"
        )
    results = [future.result() for future in futures]
    check_condition(set(results) == {"the value"}, f"four waiters with a timeout of 60 s got {results}")
exit_with_result("every waiter got the value")
