"""The feeds of one user's ended watches are charged to nobody, and leave other users no memory for requests."""

import resource
import sys

from lib.native import NativeConnection, encode_bytes, encode_varint
from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


TYPE_WATCH, TYPE_ERROR, CODE_OVERLOADED = 26, 3, 3
with Cluster("--brokers", "1", "--members", "1") as cluster:
    prepare_cluster(cluster)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER, "--quota", "1KiB")
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER)
    run_as_user(cluster, SECOND_USER, 0, "put", "job/2/0/key", "value")
    connection, watch_count = NativeConnection(cluster.brokers[0], FIRST_USER), 0
    # Each watch ends after 1 ms. The trigger is that their keys differ.
    for padding_bytes, batch_size in [(1000, 200), (1000, 1), (0, 1)]:
        is_refused = False
        while not is_refused and watch_count < 13_000:
            for _ in range(batch_size):
                watch_count += 1
                key = b"job/1/0/" + b"x" * padding_bytes + b"%d" % (0 if IS_CONTROL else watch_count)
                connection.send_frame(
                    TYPE_WATCH, b"\x01" + encode_bytes(key) + b"\0" + encode_varint(connection.version) + b"\0\0"
                )
            replies = [connection.receive_frame() for _ in range(batch_size)]
            is_refused = any(
                message_type == TYPE_ERROR and body[0] == CODE_OVERLOADED for message_type, body in replies
            )
    print(f"user {FIRST_USER} sent {watch_count} watches, and none is open")

    def check_commands(*commands: tuple) -> None:
        for user, *command in commands:
            status, output = run_as_user(cluster, user, 0, *command, "--timeout", "2s")
            print(f"{' '.join(command)} by user {user}: status {status}: {output}")
            check_condition(status == 0, f"{' '.join(command)} by user {user} failed")

    idle_connections = [NativeConnection(cluster.brokers[0], FIRST_USER) for _ in range(2600)]
    print(f"it adds {len(idle_connections)} idle connections, of the 8,192 that it may have")
    check_commands(
        (SECOND_USER, "get", "job/2/0/key"),
        (SECOND_USER, "put", "job/2/0/key", "value"),
        (0, "put", "job/2/0/key", "value"),
    )
exit_with_result("the other users were served")
