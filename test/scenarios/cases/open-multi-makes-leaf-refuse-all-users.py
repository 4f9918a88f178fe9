"""Root and another user can write through a leaf on which one user has its half of the waiting requests, and an open
MULTI of 32 MiB.

With --control that user has only the MULTI.
"""

import contextlib
import os
import signal
import sys
import time

from launcher import Cluster
from lib.native import connect_to_broker, encode_read, fork_as_user
from lib.scenario import MEBIBYTE, RedisConnection, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

READ_COUNT, FUTURE_VERSION = 0 if "--control" in sys.argv else 160, 1 << 52

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001, "--quota", "1MiB")
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    ready_reader, ready_writer = os.pipe()

    def hold_resources() -> None:
        connection = connect_to_broker(cluster.brokers[0])
        # Each read waits for a version, and takes about 80 kB. Those past the user's half are refused.
        for index in range(READ_COUNT):
            connection.sendall(encode_read(index + 1, b"job/1/" + b"k" * 1000, 70, FUTURE_VERSION))
        time.sleep(0.5)
        redis = RedisConnection(cluster.brokers[0])
        with contextlib.suppress(OSError):  # A fix may refuse these commands.
            redis.run_command("MULTI")
            for key in ("job/1/first", "job/1/second"):
                redis.run_command("SET", key, "v" * (16 * MEBIBYTE - 100))
        os.write(ready_writer, b"x")
        time.sleep(1000)

    cluster.callback(os.kill, fork_as_user(5001, hold_resources), signal.SIGKILL)
    os.close(ready_writer)
    assert os.read(ready_reader, 1), "the process of user 5001 failed"
    errors = []
    for user in (5002, 0, 5002):
        status, output = run_as_user(cluster, user, 0, "put", "job/2/key", "value", "--timeout", "5s")
        if status:
            errors.append(f"user {user}, status {status}: {output}")
    check_condition(not errors, f"{len(errors)} of 3 puts failed: {errors[:1]}")
exit_with_result("the other users' puts succeeded")
