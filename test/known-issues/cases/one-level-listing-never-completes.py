"""A one-level listing of 500 directories never completes on a 40 ms link, whatever its timeout.

With --control, the same broker lists all 64,000 keys below those directories.
"""

import sys
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
DIRECTORY_COUNT, KEYS_PER_DIRECTORY = 500, 128

with Cluster("--members", "1", "--brokers", "2") as cluster:
    writer = RedisConnection(cluster.brokers[1], timeout_seconds=60)
    for directory in range(DIRECTORY_COUNT):
        fields = [
            field for index in range(KEYS_PER_DIRECTORY) for field in (f"job/{directory:04}/{index:03}", "v" * 2000)
        ]
        assert writer.run_command("MSET", *fields) == b"+OK"
    cluster.restart_nodes(cluster.brokers[0], flags=["--link-delay", "40ms"])
    cluster.require_success(0, "get", "job/0000/000")

    start_time = time.monotonic()
    status, output = cluster.run_client(0, "list", "job/", *([] if IS_CONTROL else ["--one-level"]), timeout="70s")
    print(
        f"list: exit {status} after {time.monotonic() - start_time:.0f} s: "
        f"{output[:200] if status else f'{len(output.split())} lines'}"
    )
    check_condition(status == 0, "the listing returned nothing in 70 s on an idle, healthy store")
exit_with_result("the listing completed")
