"""The Redis connections of a user whose last grant was revoked stay open, and keep their slots. It needs root. With
--control nothing is revoked.
"""

import os
import sys
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

IS_CONTROL, UID = "--control" in sys.argv, 216001

with Cluster("--brokers", "2") as cluster:
    for path in (cluster.scratch.name, cluster.directory):
        os.chmod(path, 0o755)
    assert cluster.run_admin("grant", str(UID), "job/1/")[0] == 0
    os.seteuid(UID)
    connection = RedisConnection(cluster.brokers[0])
    os.seteuid(0)
    assert connection.run_command("SET", "job/1/key", 1) == b"+OK"
    assert IS_CONTROL or cluster.run_admin("revoke", str(UID), "job/1/")[0] == 0
    time.sleep(3)
    replies = [
        connection.run_command(*command)[:30]
        for command in (["GET", "job/1/key"], ["PING"], ["MULTI"], ["ECHO", "text"])
    ]
    check_condition(
        (replies[1] == b"+PONG") == IS_CONTROL,
        f"3 s after the last grant was revoked, the connection answers {replies}",
    )
exit_with_result("the connection is open exactly while the user has a grant")
