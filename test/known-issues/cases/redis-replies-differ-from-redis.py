"""Replies that differ from those of Redis 7.0, and a pipelined SET that does not get the reply that it gets alone.

The expected replies of the first cases are those of redis-server 7.0.15. With --control, each case uses similar
commands on which both agree.
"""

import sys

from lib.scenario import Cluster, Node, RedisConnection, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
# Each case has inline commands, and the beginning of the last line that Redis replies.
CASES = [
    (["SET k/1 01", "INCR k/1"], "-ERR"),
    (["SET k/2 +1", "INCR k/2"], "-ERR"),
    (["SET k/3 -0", "INCR k/3"], "-ERR"),
    (["SET k/4 text", "MULTI", "SET k/5 1", "INCR k/4", "EXEC", "EXISTS k/5"], ":1"),
    (["MULTI", "SET k/6 1", "SET k/7 1 EX 0", "EXEC", "EXISTS k/6"], ":1"),
    (["MULTI", "SET k/8 1", "MULTI", "EXEC", "EXISTS k/8"], ":1"),
    (["MULTI", "SET k/9 1", "WATCH k/9", "EXEC", "EXISTS k/9"], ":1"),
    (["MULTI", "EXEC extra", "EXISTS k/10"], ":0"),
]
CONTROL_CASES = [(["SET k/1 x1", "INCR k/1"], "-ERR"), (["MULTI", "SET k/5 1", "INCR k/4", "EXEC", "EXISTS k/5"], ":1")]


def run_pipeline(broker: Node, commands: list[str]) -> list[str]:
    """Return the lines of the replies."""
    connection = RedisConnection(broker)
    connection.socket.sendall("".join(command + "\r\n" for command in [*commands, "QUIT"]).encode())
    return connection.reader.read().decode().splitlines()[:-1]


with Cluster("--brokers", "2") as cluster:
    broker = cluster.brokers[0]
    for commands, expected in CONTROL_CASES if IS_CONTROL else CASES:
        reply = run_pipeline(broker, commands)[-1]
        check_condition(reply.startswith(expected), f"{commands}: expected {expected}, got {reply}")

    status, output = cluster.run_admin("quota", "set", "job/1/", "10KiB")
    assert status == 0, output
    oversized = "SET job/1/k " + "v" * 20000
    alone = run_pipeline(broker, [oversized])[0]
    pipelined = run_pipeline(broker, [oversized, "PING" if IS_CONTROL else "DEL job/1/k"])[0]
    check_condition(
        alone[:4] == pipelined[:4],
        f"a SET past the quota returned {alone[:20]!r} alone, and {pipelined!r} with a DEL behind it",
    )
exit_with_result("the replies are those of Redis")
