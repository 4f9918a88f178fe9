"""While one user reads two large replies slowly, no other user of that broker can read more than 64 keys at once."""

import sys
import threading
import time

from lib.native import NativeConnection, encode_bytes, encode_varint
from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


TYPE_READ = 5
with Cluster("--brokers", "1", "--members", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER, "--quota", "2KiB")
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER)
    run_as_user(cluster, FIRST_USER, 0, "put", "job/1/0/key", "x" * 1000)
    run_as_user(cluster, SECOND_USER, 0, "put", "job/2/0/key", "value")

    def read_replies(connection: RedisConnection) -> None:
        # The trigger is the rate of 1 MB/s for both connections together.
        while connection.socket.recv(1 << 16):
            time.sleep(0 if IS_CONTROL else 0.12)

    for _ in range(2):
        connection = NativeConnection(cluster.brokers[0], FIRST_USER)
        connection.socket.settimeout(None)
        for _ in range(8):
            connection.send_frame(
                TYPE_READ,
                encode_varint(100_000) + b"\0\0" + encode_varint(10_000) + encode_bytes(b"job/1/0/key") * 10_000,
            )
        threading.Thread(target=read_replies, args=(connection,), daemon=True).start()
        time.sleep(0.1)
    time.sleep(0.3)
    for key_count in (64, 65, 65, 65):
        start_time = time.monotonic()
        status, output = run_as_user(cluster, SECOND_USER, 0, "get", *["job/2/0/key"] * key_count, "--timeout", "4s")
        print(
            f"get of {key_count} keys by job 2: status {status} after {time.monotonic() - start_time:.2f} s "
            f"{output if status else ''}"
        )
        check_condition(status == 0, f"job 2 could not read {key_count} keys within 4 s")
exit_with_result("job 2 was served")
