"""A restricted user on three brokers evicts the pin of another job, because its share of the pins is counted for each
broker.
"""

import os
import sys
import time

from lib.native import TYPE_COMMIT, TYPE_PIN, NativeConnection, decode_varint, encode_bytes, encode_varint
from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


# The trigger is that the job uses more than one broker.
broker_indexes = [0, 0, 0] if IS_CONTROL else [0, 1, 2]
with Cluster("--brokers", "3", "--members", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER)
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER)
    token = run_as_user(cluster, SECOND_USER, 0, "put", "job/2/0/key", "value")[1]
    connections, pinned_count = [NativeConnection(cluster.brokers[index], FIRST_USER) for index in broker_indexes], 0

    def renew_pin() -> tuple[int, str]:
        return run_as_user(cluster, SECOND_USER, 0, "get", "job/2/0/key", "--at", token)

    def commit_keys(count: int) -> list[int]:
        for _ in range(count):
            body = (
                os.urandom(16)
                + b"\x01"
                + encode_varint(connections[0].log_index)
                + b"\x00\x01\x01"
                + encode_bytes(b"job/1/0/key")
                + b"\0\0"
            )
            connections[0].send_frame(TYPE_COMMIT, encode_varint(10_000) + encode_bytes(body) + b"\0")
        return [decode_varint(connections[0].receive_frame()[1], 2)[0] for _ in range(count)]

    # Job 2 renews its pin every 4 s, more often than a snapshot handle, until its version has left the history window.
    commit_keys(1)
    for _ in range(3):
        renew_pin()
        time.sleep(4)
    print("before:", renew_pin())
    start_time = time.monotonic()
    for connection in connections:
        for _ in range(8):
            for version in commit_keys(250):
                connection.send_frame(TYPE_PIN, encode_varint(5000) + encode_varint(version))
            pinned_count += sum(connection.receive_frame()[0] == TYPE_PIN + 1 for _ in range(250))
    time.sleep(max(0, start_time + 4 - time.monotonic()))
    status, output = renew_pin()
    print(
        f"job 1 pinned {pinned_count} versions; {time.monotonic() - start_time:.1f} s after the last renewal: "
        f"status {status}: {output}"
    )
    check_condition(pinned_count <= 2048, f"one restricted user pinned {pinned_count} versions, expected at most 2,048")
    check_condition(status == 0, "job 2 lost a snapshot that it kept renewing")
exit_with_result("job 2 kept its snapshot")
