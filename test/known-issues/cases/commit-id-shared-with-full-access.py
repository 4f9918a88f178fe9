"""A restricted user's commit ID also matches a commit of root, which is then confirmed and not applied."""

import os
import sys

from lib.native import TYPE_COMMIT, NativeConnection, encode_bytes, encode_varint
from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


with Cluster("--brokers", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER)

    def commit_addition(user: int, commit_id: bytes, key: str, delta: int) -> dict[str, int]:
        connection = NativeConnection(cluster.brokers[0], user)
        body = (
            commit_id
            + b"\x01"
            + encode_varint(connection.log_index)
            + b"\x00\x01\x05"
            + encode_bytes(key)
            + b"\0"
            + encode_varint(2 * delta)
        )
        connection.send_frame(TYPE_COMMIT, encode_varint(10_000) + encode_bytes(body) + b"\0")
        reply = connection.receive_frame()[1]
        return {"result_code": reply[0], "sum": reply[-1] // 2}

    # The trigger is that the restricted user knows the IDs of root's commits.
    root_ids = [os.urandom(16), os.urandom(16)]
    user_ids = [os.urandom(16), os.urandom(16)] if IS_CONTROL else root_ids
    commit_addition(0, root_ids[0], b"admin/counter", 41)
    reply = commit_addition(FIRST_USER, user_ids[0], b"job/1/0/a", 1)
    print("reply to the user:", reply)
    check_condition(reply["sum"] == 1, "the user received the value of root's counter")
    commit_addition(FIRST_USER, user_ids[1], b"job/1/0/b", 1)
    print("reply to root:", commit_addition(0, root_ids[1], b"admin/other", 7))
    check_condition(cluster.run_client(0, "get", "admin/other") == (0, "7"), "root's confirmed commit was not applied")
exit_with_result("the commits were kept apart")
