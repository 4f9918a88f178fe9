"""Root and another user can write through a leaf on which one user has its half of the waiting requests and of the
connections.

With --control that user opens its connections before its requests.
"""

import contextlib
import json
import os
import resource
import signal
import sys
import time

from launcher import Cluster, wait_until
from lib.native import connect_to_broker, encode_read, fork_as_user
from lib.scenario import check_condition, collect_lines, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user, start_as_user

CONNECTION_COUNT, FUTURE_VERSION = 8100, 1 << 52
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001, "--quota", "1MiB")
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    watch_lines = collect_lines(start_as_user(cluster, 5001, 0, "watch", "--prefix", "job/1/status/").stdout)
    assert wait_until(lambda: watch_lines, 10)
    assert "reset" in watch_lines[0], watch_lines
    holder = start_as_user(cluster, 5002, 0, "lease", "run", "--ttl", "5s", "--", "sleep", "1000")
    time.sleep(0.3)
    ready_reader, ready_writer = os.pipe()

    def hold_resources() -> None:
        connections = [connect_to_broker(cluster.brokers[0])]

        def open_connections() -> None:
            with contextlib.suppress(OSError):  # A fix may refuse them.
                while len(connections) < CONNECTION_COUNT:
                    connections.append(connect_to_broker(cluster.brokers[0]))

        if "--control" in sys.argv:
            open_connections()
        # Each read waits for a version, and takes about 80 kB. Those past the user's half are refused.
        for request_id in range(1, 160):
            connections[0].sendall(encode_read(request_id, b"job/1/" + b"k" * 1000, 70, FUTURE_VERSION))
        time.sleep(0.5)
        open_connections()
        os.write(ready_writer, b"x")
        time.sleep(1000)

    cluster.callback(os.kill, fork_as_user(5001, hold_resources), signal.SIGKILL)
    os.close(ready_writer)
    assert os.read(ready_reader, 1), "the process of user 5001 failed"
    # The leaf keeps the last 2.5 MiB of the changes that its watches delivered.
    for round_index in range(20):
        lines = "".join(
            json.dumps({"key": f"job/1/status/{index}", "value": f"{round_index:2000}"}) + "\n" for index in range(100)
        )
        writer = cluster.start_client(1, "import", user=5001, cwd="/", stdin=-1)
        writer.communicate(lines)
        assert writer.returncode == 0
        time.sleep(0.05)

    errors = []
    for user, arguments in (
        (5002, ("put", "job/2/key", "value")),
        (0, ("put", "job/2/key", "value")),
        (5002, ("get", "job/2/key")),
    ):
        status, output = run_as_user(cluster, user, 0, *arguments, "--timeout", "5s")
        print(f"{arguments[0]} by user {user} exited with status {status}: {output}")
        if status:
            errors.append(f"{arguments[0]} by user {user}: {output}")
    if holder.poll() is not None:
        check_condition(
            False,
            f"lease run of user 5002 exited with status {holder.returncode}: {holder.stdout.read().strip()[:150]}",
        )
    check_condition(not errors, f"{len(errors)} of 3 calls failed: {errors[:1]}")
exit_with_result("the other users' calls succeeded")
