"""One job, far within its quota, takes all room for keys with a TTL or a lease, so no other job can use them or run
exec.
"""

import os
import sys

from lib.native import TYPE_COMMIT, NativeConnection, encode_bytes, encode_varint
from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


KEY_PREFIX = "job/1/0/" + "x" * 1000
with Cluster("--brokers", "2", "--members", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER, "--quota", "1GiB")
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER, "--quota", "1GiB")
    connection, key_count = NativeConnection(cluster.brokers[0], FIRST_USER), 0
    # The trigger is a TTL of one hour on each key.
    operation_kind = b"\x01" if IS_CONTROL else b"\x41\x00" + encode_varint(3_600_000)
    for key_prefix, batch_size in [(KEY_PREFIX, 4000), (KEY_PREFIX, 100), ("job/1/0/", 30), ("job/1/0/", 1)]:
        while key_count < 360_000:
            operations = b"".join(
                operation_kind + encode_bytes(f"{key_prefix}{key_count + index:07}".encode()) + b"\0\0"
                for index in range(batch_size)
            )
            body = (
                os.urandom(16)
                + b"\x01"
                + encode_varint(connection.log_index)
                + b"\0"
                + encode_varint(batch_size)
                + operations
            )
            connection.send_frame(TYPE_COMMIT, encode_varint(15_000) + encode_bytes(body) + b"\0")
            message_type, reply = connection.receive_frame()
            if message_type == TYPE_COMMIT + 1 and reply[0] != 0:
                break
            key_count += batch_size
    print(f"job 1 wrote {key_count} keys\n" + require_admin(cluster, "quota", "list"))
    for command in [
        ("put", "job/2/0/alive/rank-0", "", "--ttl", "10s"),
        ("exec", "-n", 2, "--prefix", "job/2/0/", "--timeout", "10s", "--", "/bin/true"),
    ]:
        status, output = run_as_user(cluster, SECOND_USER, 1, *command)
        print(f"{command[0]} of job 2: status {status}: {output}")
        check_condition(status == 0, f"{command[0]} of job 2 failed, with no key under its own prefix")
exit_with_result("job 2 was unaffected")
