"""50,000 keys that a client chose with the store ID of its token must not split a checkpoint of 100 MB into thousands
of files.

--control writes as many keys of the same sizes without choosing them.
"""

import os
import subprocess
import sys

from lib.programs import build_go_program
from lib.scenario import MEBIBYTE, Cluster, RedisConnection, check_condition, exit_with_result, wait_until

MAX_FILE_COUNT = 1000

with Cluster("--members", "1", "--brokers", "2") as cluster:
    argv = [build_go_program(cluster.scratch.name), *(broker["endpoint"] for broker in cluster.brokers), *sys.argv[1:]]
    latency_text = subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=200, check=True).stdout.strip()
    # These writes make a checkpoint due that has all keys.
    redis = RedisConnection(cluster.brokers[0], 60)
    for _ in range(10):
        assert redis.run_command("SET", "job/0/x", bytes(8 * MEBIBYTE)) == b"+OK"
    member_argv = cluster.members[0]["argv"]
    data_directory = member_argv[member_argv.index("--data-dir") + 1]
    wait_until(lambda: len(os.listdir(data_directory)) > MAX_FILE_COUNT, 30)
    file_count = len(os.listdir(data_directory))
    message = (
        f"the data directory has {file_count} files, and another job's put and read take {latency_text} at the median"
    )
    check_condition(file_count <= MAX_FILE_COUNT, message)
exit_with_result(message)
