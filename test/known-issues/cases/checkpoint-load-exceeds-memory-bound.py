"""A member must restart within its documented memory: twice the data plus 3 GiB. The scenario needs 6 GiB of memory and
3 GiB of disk.

The store has 44 values of 16 MiB. With --control it has as many bytes in values of 1 MiB.
"""

import os
import re
import sys
import time

from lib.scenario import MEBIBYTE, Cluster, Node, RedisConnection, check_condition, exit_with_result, wait_until

DATA_MEBIBYTES = 44 * 16
VALUE_MEBIBYTES = 1 if "--control" in sys.argv else 16
LIMIT_MEBIBYTES = 2 * DATA_MEBIBYTES + 3072


def read_peak_mebibytes(member: Node) -> int:
    with open(f"/proc/{member['pid']}/status") as file:
        return int(re.search(r"VmHWM:\s+(\d+)", file.read())[1]) // 1024


def read_checkpoint_mebibytes(cluster: Cluster, member: Node) -> int:
    with open(f"{cluster.directory}/logs/{member['name']}.log") as file:
        return max(map(int, re.findall(r"wrote a checkpoint.* bytes=(\d+)", file.read())), default=0) // MEBIBYTE


with Cluster("--members", "1", "--brokers", "1") as cluster:
    member, redis, value = (
        cluster.members[0],
        RedisConnection(cluster.brokers[0], 60),
        os.urandom(VALUE_MEBIBYTES * MEBIBYTE),
    )
    for index in range(DATA_MEBIBYTES // VALUE_MEBIBYTES):
        assert redis.run_command("SET", f"f/{index:02}", value) == b"+OK"
    # Overwriting one key grows the log until a checkpoint has all keys.
    while read_checkpoint_mebibytes(cluster, member) < DATA_MEBIBYTES:
        assert redis.run_command("SET", "f/00", value) == b"+OK"
        time.sleep(0.015 * VALUE_MEBIBYTES)
    serving_peak = read_peak_mebibytes(member)
    cluster.kill_nodes(member)
    time.sleep(3)
    cluster.start_nodes(member)
    assert wait_until(lambda: cluster.run_client(0, "put", "f/00", "", timeout="2s")[0] == 0, 90)
    restart_peak = read_peak_mebibytes(member)
    message = (
        f"{DATA_MEBIBYTES} MiB of data: the peak resident size was {serving_peak} MiB before the restart and "
        f"{restart_peak} MiB in it, and the documented need is {LIMIT_MEBIBYTES} MiB"
    )
    check_condition(restart_peak <= LIMIT_MEBIBYTES, message)
exit_with_result(message)
