"""While one user sends a large request slowly, no other user of that broker can send a request above 2 KiB."""

import signal
import sys
import threading
import time

from lib.native import TYPE_COMMIT, NativeConnection
from lib.scenario import Cluster, check_condition, exit_with_result, wait_until
from lib.users import prepare_cluster, require_admin, run_as_user, start_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


with Cluster("--brokers", "1", "--members", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER, "--quota", "1GiB")
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER)
    # The first trigger is that a job is suspended while its ranks send large values.
    with open(cluster.scratch.name + "/value", "wb") as value_file:
        value_file.write(bytes(15 << 20))
    ranks = [
        start_as_user(cluster, FIRST_USER, 0, "put", "job/1/0/value", "--file", value_file.name, "--timeout", "60s")
        for _ in range(16)
    ]
    wait_until(lambda: any(rank.poll() is not None for rank in ranks), 20)
    for rank in [] if IS_CONTROL else ranks:
        rank.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    status, output = run_as_user(cluster, SECOND_USER, 0, "put", "job/2/0/key", "x" * 3000, "--timeout", "15s")
    print(f"put of 3000 bytes beside the 16 ranks: status {status}: {output}")
    check_condition(status == 0, "job 2 could not write 3000 bytes within 15 s while job 1 was suspended")
    for rank in ranks:
        rank.kill()
        rank.wait()

    connection = NativeConnection(cluster.brokers[0], FIRST_USER)

    def send_slowly() -> None:
        """Send a frame of 30 MiB at a rate that the stall timer allows. It would take 28 minutes."""
        connection.socket.sendall((30 << 20).to_bytes(4, "little") + bytes([TYPE_COMMIT, 1]) + bytes(3 << 20))
        while True:
            time.sleep(8)
            connection.socket.sendall(bytes(136 << 10))

    # The second trigger is a partial frame that keeps advancing.
    if not IS_CONTROL:
        threading.Thread(target=send_slowly, daemon=True).start()
    time.sleep(1)
    for user, value_bytes in [(SECOND_USER, 100), (SECOND_USER, 3000), (0, 3000)]:
        status, output = run_as_user(cluster, user, 0, "put", "job/2/0/key", "x" * value_bytes, "--timeout", "12s")
        print(f"put of {value_bytes} bytes by user {user}: status {status}: {output}")
        check_condition(status == 0, f"user {user} could not write {value_bytes} bytes within 12 s")
exit_with_result("the other users could write")
