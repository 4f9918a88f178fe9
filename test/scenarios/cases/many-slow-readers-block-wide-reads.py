"""A user's read of 4,000 small keys succeeds while 64 processes of another user each take 0.3 s to accept a wide reply.

With --control they accept it at once. With --stalled they never do, as in a suspended job.
"""

import os
import signal
import socket
import sys
import time

from launcher import Cluster
from lib.native import connect_to_broker, encode_read, fork_as_user, receive_frame
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_STALLED = "--stalled" in sys.argv
READ_DELAY_SECONDS = 0 if "--control" in sys.argv else 1000 if IS_STALLED else 0.3
KEY_COUNT = 4000
PROCESS_COUNT = 64

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001, "--quota", "4KiB")
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    assert run_as_user(cluster, 5001, 0, "put", "job/1/key", "v" * 2048)[0] == 0
    assert run_as_user(cluster, 5002, 0, "put", "job/2/key", "v")[0] == 0

    def read_slowly() -> None:
        connection = connect_to_broker(cluster.brokers[0])
        while True:
            connection.sendall(encode_read(1, b"job/1/key", 3000))
            connection.recv(1, socket.MSG_PEEK)
            time.sleep(READ_DELAY_SECONDS)
            if not receive_frame(connection):
                return

    for _ in range(PROCESS_COUNT):
        cluster.callback(os.kill, fork_as_user(5001, read_slowly), signal.SIGKILL)
    time.sleep(1.5)
    errors = []
    for _ in range(3):
        start_time = time.monotonic()
        status, output = run_as_user(cluster, 5002, 0, "get", *["job/2/key"] * KEY_COUNT, "--timeout", "5s")
        print(f"the read of {KEY_COUNT} keys exited with status {status} after {time.monotonic() - start_time:.2f} s")
        if status:
            errors.append(output[:90])
    check_condition(not errors, f"{len(errors)} of 3 reads of user 5002 failed: {errors[:1]}")
exit_with_result("the other user's wide reads succeeded")
