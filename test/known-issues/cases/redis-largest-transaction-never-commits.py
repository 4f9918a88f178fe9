"""On an idle broker, a transaction that reads almost 32 MiB and writes almost 32 MiB gets TRYAGAIN on every attempt.
With --control it reads half as much.
"""

import sys

from lib.scenario import MEBIBYTE, Cluster, RedisConnection, check_condition, exit_with_result

VALUE = b"v" * (16 * MEBIBYTE - 100)
READ_KEYS = ["old/1"] if "--control" in sys.argv else ["old/1", "old/2"]

with Cluster("--brokers", "2") as cluster:
    assert RedisConnection(cluster.brokers[0], 60).run_command("MSET", "old/1", VALUE, "old/2", VALUE) == b"+OK"
    replies = []
    while len(replies) < 3 and b"*2" not in replies:
        connection = RedisConnection(cluster.brokers[0], 60)
        for command in (["MULTI"], ["MGET", *READ_KEYS], ["MSET", "new/1", VALUE, "new/2", VALUE]):
            assert connection.run_command(*command) in (b"+OK", b"+QUEUED")
        replies.append(connection.run_command("EXEC"))
        connection.close()
    check_condition(b"*2" in replies, f"3 of 3 attempts failed, the last with {replies[-1]}")
exit_with_result("the transaction committed")
