"""A write behind a large SET that got TRYAGAIN is applied if the client pauses for over 0.5 s before the write.

The client sends INCR, SET data and SET ready, and reads no reply before its last send. If it then reads the waiting
replies before the gateway reads SET ready, the gateway treats that command as a new pipeline.
With --control the client does not pause. Other clients hold the memory with MSETs of 28 MB at 3.3 MB/s.
"""

import contextlib
import sys
import threading
import time

from lib.scenario import Cluster, Node, RedisConnection, abort_scenario, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
PAIR_COUNT, VALUE_BYTES, BYTES_PER_SECOND = 2800, 10_000, 3_300_000
CLIENT_COUNT, DURATION_SECONDS, DATA = 40, 14, b"d" * 5_000_000
PAUSE_SECONDS = 0 if IS_CONTROL else 0.8
refused_prefixes: list[str] = []


def send_large_msets(broker: Node, prefix: bytes, deadline: float) -> None:
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), contextlib.closing(RedisConnection(broker, 40)) as connection:
            connection.socket.sendall(b"*%d\r\n$4\r\nMSET\r\n" % (1 + 2 * PAIR_COUNT))
            start_time = time.monotonic()
            for index in range(PAIR_COUNT):
                time.sleep(max(0, start_time + index * VALUE_BYTES / BYTES_PER_SECOND - time.monotonic()))
                key = b"%s/%d" % (prefix, index)
                connection.socket.sendall(
                    b"$%d\r\n%s\r\n$%d\r\n%s\r\n" % (len(key), key, VALUE_BYTES, b"v" * VALUE_BYTES)
                )
            connection.reader.readline()


def run_pipeline(broker: Node, prefix: str) -> bytes:
    """Return the reply to the SET of data, or b"" after a socket error."""
    with contextlib.suppress(OSError), contextlib.closing(RedisConnection(broker, 20)) as connection:
        connection.send_command("INCR", prefix + "count")
        connection.send_command("SET", prefix + "data", DATA)
        time.sleep(PAUSE_SECONDS)
        connection.send_command("SET", prefix + "ready", 1)
        replies = [connection.reader.readline() for _ in range(3)]
        return replies[1]
    return b""


def run_pipelines(broker: Node, client_index: int, deadline: float) -> None:
    time.sleep(4 * client_index / CLIENT_COUNT)
    while time.monotonic() < deadline:
        prefix = f"job/1/{client_index}/{time.monotonic_ns()}/"
        if run_pipeline(broker, prefix).startswith(b"-TRYAGAIN"):
            refused_prefixes.append(prefix)


with Cluster("--brokers", "1") as cluster:
    broker, deadline = cluster.brokers[0], time.monotonic() + DURATION_SECONDS
    for mset_prefix in [b"job/2", b"job/3", b"job/4"]:
        threading.Thread(target=send_large_msets, args=(broker, mset_prefix, deadline), daemon=True).start()
    time.sleep(2)
    threads = [threading.Thread(target=run_pipelines, args=(broker, index, deadline)) for index in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    reader = RedisConnection(broker)
    ready_count = 0
    for prefix in refused_prefixes:
        replies = [reader.run_command("EXISTS", prefix + name) for name in ["data", "ready"]]
        if replies not in ([b":0", b":0"], [b":0", b":1"]):
            abort_scenario(f"EXISTS of data and ready under {prefix} returned {replies}")
        ready_count += replies[1] == b":1"
    check_condition(
        ready_count == 0,
        f"{ready_count} of {len(refused_prefixes)} pipelines whose SET of data got TRYAGAIN applied their SET of ready",
    )
exit_with_result(f"no write was applied behind {len(refused_prefixes)} refused SETs")
