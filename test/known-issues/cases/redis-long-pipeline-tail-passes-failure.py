"""No write of a pipeline may be applied behind its aborted barrier, also if the client reads while it sends.

The client is `redis-cli --pipe`. With --control, the client sends
the whole pipeline before it reads, as redis-py and go-redis do. Needs redis-cli.
"""

import subprocess
import sys

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

TRIAL_COUNT, WRITE_COUNT = 20, 30_000
# With this size, socket writes often end at the end of a command. Other sizes only make that less frequent.
COMMAND_BYTES = 64


def build_pipeline(prefix: bytes) -> bytes:
    barrier = (b"ROOTCAST.BARRIER %sready 0 2 50" % prefix).ljust(COMMAND_BYTES - 2) + b"\r\n"
    template = b"*3\r\n$3\r\nSET\r\n$14\r\n" + prefix + b"%06d\r\n$23\r\n" + b"x" * 23 + b"\r\n"
    return barrier + b"".join(template % index for index in range(WRITE_COUNT))


with Cluster("--members", "1", "--brokers", "1") as cluster:
    [broker] = cluster.brokers
    for trial in range(TRIAL_COUNT):
        prefix = f"job/{trial:03}/"
        pipeline = build_pipeline(prefix.encode())
        if "--control" in sys.argv:
            connection = RedisConnection(broker)
            connection.socket.sendall(pipeline)
            for _ in range(WRITE_COUNT + 1):
                connection.reader.readline()
            connection.close()
        else:
            subprocess.run(["redis-cli", "-s", broker["resp_socket"], "--pipe"], input=pipeline, capture_output=True)
        applied_count = len(cluster.require_success(0, "list", prefix).splitlines())
        message = f"trial {trial}: {applied_count} of {WRITE_COUNT} writes behind the aborted barrier were applied"
        if not check_condition(applied_count == 0, message):
            break
exit_with_result("every write behind the aborted barrier was refused")
