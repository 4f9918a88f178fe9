"""The deletion of a raw prefix that does not cover an absent key must not fail WATCH or IfUnchangedSince of that key.

The prefix is "tmp". With --control it is "tmp/".
"""

import sys

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

PREFIX = "tmp/" if "--control" in sys.argv else "tmp"

with Cluster("--brokers", "1") as cluster:
    cluster.require_success(0, "put", "tmp/1", "x")
    redis = RedisConnection(cluster.brokers[0])
    assert redis.run_command("WATCH", "job/1/leader") == b"+OK"
    cluster.require_success(0, "delete", "--prefix", PREFIX, "--raw", "--force")
    assert redis.run_command("MULTI") == b"+OK"
    assert redis.run_command("SET", "job/1/leader", "node7") == b"+QUEUED"
    reply = redis.run_command("EXEC")
    check_condition(
        reply == b"*1", f'EXEC returned {reply} after WATCH of "job/1/leader" and a deletion of the prefix "{PREFIX}"'
    )
exit_with_result("EXEC succeeded")
