"""After a barrier of the documented largest size has completed, a backup must work and an emptied member must catch up.

To need no 4 million calls, each of four connections lists a quarter of the ranks in one Arrive request of the store
protocol. --control uses 4,000,000 ranks in place of 4,194,304.
"""

import shutil
import socket
import struct
import sys
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import IO

from lib.scenario import Cluster, Node, RedisConnection, check_condition, exit_with_result

BARRIER_SIZE = 4_000_000 if "--control" in sys.argv else 4_194_304
BROKER_COUNT = 4
TYPE_HELLO, TYPE_WELCOME, TYPE_ARRIVE, TYPE_ARRIVE_REPLY = 1, 2, 20, 21
HAS_REVISION, BARRIER_RELEASED = 8, 1


def encode_varints(numbers: Iterable[int]) -> bytes:
    encoded = bytearray()
    for number in numbers:
        while number >= 0x80:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


def send_frame(stream: IO, frame: bytes) -> None:
    stream.write(struct.pack("<I", len(frame)) + frame)
    stream.flush()


def read_frame(stream: IO) -> bytes:
    return stream.read(struct.unpack("<I", stream.read(4))[0])


def send_arrival(broker: Node, name: bytes, ranks: Sequence[int]) -> IO:
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(broker["endpoint"])
    connection.settimeout(60)
    stream = connection.makefile("rwb")
    send_frame(stream, encode_varints([TYPE_HELLO, 0, 1, HAS_REVISION, 0, 0, 0]))
    assert read_frame(stream)[0] == TYPE_WELCOME
    request_id, timeout_milliseconds, round_number, ticket, is_provisional = 1, 60_000, 0, 12345, 0
    send_frame(
        stream,
        encode_varints([TYPE_ARRIVE, request_id, timeout_milliseconds, len(name)])
        + name
        + encode_varints([round_number, BARRIER_SIZE, len(ranks), *ranks, ticket, is_provisional]),
    )
    return stream


with Cluster("--brokers", str(BROKER_COUNT)) as cluster:
    cluster.wait_for_members()
    redis = RedisConnection(cluster.brokers[0], 60)
    # The deletion log of the checkpoint then has about 200 KB. Any store that has been in use has that much before the
    # barrier's record.
    assert redis.run_command("MSET", *[field for index in range(20_000) for field in (f"job/0/{index}", "")]) == b"+OK"
    assert redis.run_command("DEL", *[f"job/0/{index}" for index in range(20_000)]) == b":20000"
    quarter = BARRIER_SIZE // BROKER_COUNT
    streams = [
        send_arrival(broker, b"job/1/ready", range(index * quarter, (index + 1) * quarter))
        for index, broker in enumerate(cluster.brokers)
    ]
    for stream in streams:
        reply = read_frame(stream)
        assert reply[0] == TYPE_ARRIVE_REPLY, reply
        assert reply[2] == BARRIER_RELEASED, reply

    status, output = cluster.run_admin("backup", cluster.scratch.name + "/backup", timeout="20s")
    check_condition(status == 0, f"backup exited with status {status}: {output[-300:]}")

    statuses = cluster.get_member_statuses()
    follower = next(member for member in cluster.members if statuses[member["name"]]["role"] == "follower")
    cluster.kill_nodes(follower)
    time.sleep(1)
    shutil.rmtree(follower["argv"][follower["argv"].index("--data-dir") + 1])
    cluster.start_nodes(follower)
    if not cluster.wait_for_members(30):
        log_lines = [
            line.strip()
            for member in cluster.members
            for line in Path(f"{cluster.directory}/logs/{member['name']}.log").read_text().splitlines(keepends=True)
        ]
        errors = [line for line in log_lines if "sending a checkpoint failed" in line]
        check_condition(
            False, f"the emptied member did not catch up in 30 s; {len(errors)} transfers failed: {errors[-1:]}"
        )
exit_with_result("the backup succeeded and the emptied member caught up")
