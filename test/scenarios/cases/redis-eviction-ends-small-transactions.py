"""Small idle Redis transactions survive an eviction that the stalled large ones satisfy.

Two users each pause within a transaction of over 1 MiB. With --control, one user has both of those.
"""

import os
import sys
import time

from launcher import Cluster
from lib.scenario import MEBIBYTE, RedisConnection, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

SMALL_COUNT = 20


def start_transaction(user: int, key: str, value_bytes: int) -> RedisConnection:
    os.seteuid(user)
    connection = RedisConnection(cluster.brokers[0])
    os.seteuid(0)
    assert connection.run_command("WATCH", f"job/{user}/{key}") == b"+OK"
    assert connection.run_command("MULTI") == b"+OK"
    assert connection.run_command("SET", f"job/{user}/{key}", "v" * value_bytes) == b"+QUEUED"
    return connection


with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    for user in (5001, 5002):
        require_admin(cluster, "job", "start", f"job/{user}/", "--user", user)
    small_transactions = [start_transaction(5001, f"small/{index}", 10) for index in range(SMALL_COUNT)]
    large_transactions = [
        start_transaction(5001, "large", MEBIBYTE * 3 // 2),
        start_transaction(5001 if "--control" in sys.argv else 5002, "second", MEBIBYTE * 5 // 4),
        start_transaction(5002, "largest", 6 * MEBIBYTE),
    ]
    start_time = time.monotonic()
    assert RedisConnection(cluster.brokers[0]).run_command("SET", "job/0/key", "v" * (MEBIBYTE * 3 // 2)) == b"+OK"
    assert time.monotonic() - start_time > 1, "the SET did not wait for an eviction"
    replies = [connection.run_command("EXEC") for connection in small_transactions]
    errors = [reply for reply in replies if reply != b"*1"]
    check_condition(not errors, f"{len(errors)} of {SMALL_COUNT} small transactions failed: {errors[:1]}")
exit_with_result("the small transactions succeeded")
