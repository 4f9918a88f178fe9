"""4.3 MiB of unread replies are charged as over 100 MiB, so the gateway refuses the MGET of every other client.

One client pipelines 1,500 GETs of 3,000-byte values and reads the replies late. With --control it pipelines
2,200 GETs of 2,048-byte values, which have the same total size.
"""

import sys
import time

from lib.scenario import Cluster, Node, RedisConnection, check_condition, exit_with_result

GET_COUNT, VALUE_BYTES = (2200, 2048) if "--control" in sys.argv else (1500, 3000)
ADDRESS_KEYS = [f"job/42/1/address/{rank}" for rank in range(1024)]


def run_alone(broker: Node, *command: str) -> bytes:
    connection = RedisConnection(broker)
    try:
        return connection.run_command(*command)
    finally:
        connection.close()


with Cluster("--brokers", "2") as cluster:
    broker = cluster.brokers[0]
    assert (
        run_alone(
            broker,
            "MSET",
            "job/7/1/value",
            b"v" * VALUE_BYTES,
            *[field for key in ADDRESS_KEYS for field in (key, "node7:5000")],
        )
        == b"+OK"
    )
    assert run_alone(broker, "MGET", *ADDRESS_KEYS) == b"*1024"
    late_reader = RedisConnection(broker)
    late_reader.socket.sendall(b"GET job/7/1/value\r\n" * GET_COUNT)
    time.sleep(3)

    errors = []
    for _ in range(10):
        errors += [reply for reply in [run_alone(broker, "MGET", *ADDRESS_KEYS)] if reply != b"*1024"]
        time.sleep(1)
    check_condition(not errors, f"{len(errors)} of 10 MGETs of 1,024 short values in 10 s were refused: {errors[:1]}")
    reply = run_alone(broker, "SET", "job/42/1/state", b"v" * 3_000_000)
    check_condition(reply == b"+OK", f"a SET of 3 MB returned {reply}")

    reply_bytes = GET_COUNT * len(b"$%d\r\n%s\r\n" % (VALUE_BYTES, b"v" * VALUE_BYTES))
    assert len(late_reader.reader.read(reply_bytes)) == reply_bytes
    time.sleep(0.2)
    assert run_alone(broker, "MGET", *ADDRESS_KEYS) == b"*1024"
exit_with_result("the other clients were served")
