"""Writers that several cases share."""

import contextlib
import os
import time
from pathlib import Path

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, start_thread

PIPELINED_WRITE_COUNT = 1000


def start_writers(cluster: Cluster, pair_count: int, value_bytes: int, large_index: int, small_index: int) -> None:
    """Start pairs of writers: of values with value_bytes, and of a counter. The indexes are those of their brokers."""
    path = Path(cluster.scratch_directory, "value")
    path.write_bytes(os.urandom(value_bytes))

    def repeat_small_writes() -> None:
        connection = RedisConnection(cluster.brokers[small_index])
        while True:
            connection.run_command("INCR", "job/2/counter")
            time.sleep(0.05)

    def repeat_large_writes(key: str) -> None:
        while True:
            cluster.run_client(large_index, "put", key, "--file", str(path))
            time.sleep(value_bytes / 2_000_000)

    for index in range(pair_count):
        start_thread(repeat_large_writes, f"job/1/{index}")
        start_thread(repeat_small_writes)


def check_writes_behind_aborted_barrier(cluster: Cluster, connection: RedisConnection, reads_per_pause: int) -> None:
    """Send like an event loop, which at a full socket reads reads_per_pause times, 0.1 s apart. No write may apply."""
    connection.socket.setblocking(False)
    commands = [b"ROOTCAST.BARRIER job/1/ready 0 2 50\r\n"]
    commands += [b"SET job/1/%d value\r\n" % index for index in range(PIPELINED_WRITE_COUNT)]
    replies = b""
    # Unlike ioredis, the client sends its remaining commands even after the line that ends the connection.
    while commands or (replies.count(b"\n") <= PIPELINED_WRITE_COUNT and b"?reconnect" not in replies):
        with contextlib.suppress(BlockingIOError):
            while commands:
                connection.socket.send(commands[0])
                del commands[0]
        for _ in range(reads_per_pause):
            time.sleep(0.1)
            with contextlib.suppress(BlockingIOError):
                replies += connection.socket.recv(1 << 20)
    time.sleep(0.5)  # A write that was sent last would commit meanwhile.
    applied_count = len(cluster.require_success(0, "list", "job/1/").splitlines())
    message = f"{applied_count} of {PIPELINED_WRITE_COUNT} writes behind the aborted barrier were applied"
    check_condition(applied_count == 0, message)
