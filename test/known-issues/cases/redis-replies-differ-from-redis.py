"""A pipelined SET past a quota succeeds if a DEL behind it frees the space, although it gets OOM alone.

The gateway combines both commands into one commit, and the members check the quota only for its net effect. With
--control a PING between the two ends the group, so the SET has a commit of its own.
"""

import sys

from lib.scenario import Cluster, Node, RedisConnection, abort_scenario, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
OVERSIZED_SET = "SET job/1/k " + "v" * 20000


def run_pipeline(broker: Node, commands: list[str]) -> list[str]:
    """Send the inline commands in one write, and return the lines of their replies."""
    connection = RedisConnection(broker)
    connection.socket.sendall("".join(command + "\r\n" for command in [*commands, "QUIT"]).encode())
    replies = connection.reader.read().decode().splitlines()[:-1]
    connection.close()
    return replies


with Cluster("--brokers", "1") as cluster:
    broker = cluster.brokers[0]
    status, output = cluster.run_admin("quota", "set", "job/1/", "10KiB")
    if status:
        abort_scenario(f"quota set exited with status {status}: {output}")
    alone = run_pipeline(broker, [OVERSIZED_SET])[0]
    if not alone.startswith("-OOM"):
        abort_scenario(f"expected -OOM for a single SET past the quota, got {alone!r}")
    replies = run_pipeline(broker, [OVERSIZED_SET, *(["PING"] if IS_CONTROL else []), "DEL job/1/k"])
    check_condition(
        replies[0].startswith("-OOM") and replies[-1] == ":0",
        f"a SET past the quota and a DEL behind it returned {replies}, expected -OOM and :0",
    )
exit_with_result("a pipelined SET past the quota gets OOM")
