"""A member must replay its log within its documented memory: twice the data plus 3 GiB. The scenario needs 7 GiB of
memory.

The log has 23.5 million small adds. With --control it has as many bytes in 235 puts.
"""

import os
import re
import subprocess
import sys
import time

from lib.programs import build_go_program
from lib.scenario import MEBIBYTE, Cluster, Node, RedisConnection, check_condition, exit_with_result, wait_until

# With this much data, a checkpoint is due after 140 MiB of log.
DATA_MEBIBYTES = 280
LIMIT_MEBIBYTES = 2 * DATA_MEBIBYTES + 3072


def read_peak_mebibytes(member: Node) -> int:
    with open(f"/proc/{member['pid']}/status") as file:
        return int(re.search(r"VmHWM:\s+(\d+)", file.read())[1]) // 1024


def read_checkpoint_mebibytes(cluster: Cluster, member: Node) -> int:
    with open(f"{cluster.directory}/logs/{member['name']}.log") as file:
        return max(map(int, re.findall(r"wrote a checkpoint.* bytes=(\d+)", file.read())), default=0) // MEBIBYTE


with Cluster("--members", "1", "--brokers", "1") as cluster:
    program = build_go_program(cluster.scratch.name)
    member, redis, value = cluster.members[0], RedisConnection(cluster.brokers[0], 60), os.urandom(MEBIBYTE)
    for index in range(DATA_MEBIBYTES):
        assert redis.run_command("SET", f"f/{index}", value) == b"+OK"
    # Overwriting one key slowly leaves a checkpoint of all keys, and little log after it.
    while not wait_until(lambda: read_checkpoint_mebibytes(cluster, member) >= DATA_MEBIBYTES, 3):
        for _ in range(10):
            assert redis.run_command("SET", "f/0", value) == b"+OK"
    subprocess.run([program, cluster.brokers[0]["endpoint"], *sys.argv[1:]], timeout=120, check=True)
    serving_peak = read_peak_mebibytes(member)
    cluster.kill_nodes(member)
    time.sleep(3)
    cluster.start_nodes(member)
    start_time = time.monotonic()
    assert wait_until(lambda: cluster.run_client(0, "put", "f/0", "", timeout="2s")[0] == 0, 120)
    restart_peak = read_peak_mebibytes(member)
    message = (
        f"{DATA_MEBIBYTES} MiB of data: the peak resident size was {serving_peak} MiB before the restart and "
        f"{restart_peak} MiB in it, "
        f"which took {time.monotonic() - start_time:.0f} s; the documented need is {LIMIT_MEBIBYTES} MiB"
    )
    check_condition(restart_peak <= LIMIT_MEBIBYTES, message)
exit_with_result(message)
