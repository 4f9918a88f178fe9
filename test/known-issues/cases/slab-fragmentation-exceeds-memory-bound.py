"""A member needs twice the size of the keys and values, plus 3 GiB of memory.

Jobs run one after another. Each writes 200 MiB of records of one size, and then deletes all but every 20th.
The store's quota is 512 MiB, so the bound is at most 4,096 MiB. Each job has its own record size, from 2 to 5.5 KiB.
--control gives all jobs the same record size. The scenario needs 6 GiB of memory.
"""

import os
import sys
import time

from lib.scenario import (
    MEBIBYTE,
    Cluster,
    Node,
    RedisConnection,
    abort_scenario,
    check_condition,
    exit_with_result,
    get_metric,
)

QUOTA_MIB, JOB_MIB, KEEP_INTERVAL, BATCH_KEY_COUNT = 512, 200, 20, 1000
BOUND_MIB = 2 * QUOTA_MIB + 3072
RECORD_SIZES = [*range(2100, 4096, 128), *range(4200, 5600, 256)]


def run_write(connection: RedisConnection, *arguments: str | bytes | int) -> None:
    for _ in range(20):
        reply = connection.run_command(*arguments)
        if not reply.startswith((b"-TRYAGAIN", b"-UNKNOWN")):
            break
    if reply.startswith(b"-"):
        abort_scenario(f"{arguments[0]} returned {reply!r}")


def get_resident_mib(node: Node) -> int:
    return int(get_metric(node, "process_resident_memory_bytes")) // MEBIBYTE


with Cluster("--members", "1", "--brokers", "1", "--quota", f"{QUOTA_MIB}MiB") as cluster:
    member, connection = cluster.members[0], RedisConnection(cluster.brokers[0], 60)
    for job_index, record_size in enumerate(RECORD_SIZES):
        value = os.urandom(4000 if "--control" in sys.argv else record_size)
        keys = [b"job/%d/record/%06d" % (job_index, index) for index in range(JOB_MIB * MEBIBYTE // len(value))]
        for start in range(0, len(keys), BATCH_KEY_COUNT):
            run_write(
                connection, "MSET", *(field for key in keys[start : start + BATCH_KEY_COUNT] for field in (key, value))
            )
        deleted_keys = [key for index, key in enumerate(keys) if index % KEEP_INTERVAL]
        for start in range(0, len(deleted_keys), BATCH_KEY_COUNT):
            run_write(connection, "DEL", *deleted_keys[start : start + BATCH_KEY_COUNT])
        data_mib = int(get_metric(member, "rootcast_member_data_bytes")) // MEBIBYTE
        print(
            f"job {job_index}: record size {len(value)} B, data {data_mib} MiB, resident "
            f"{get_resident_mib(member)} MiB",
            flush=True,
        )
    time.sleep(15)  # Old snapshots stay for 10 s.
    resident_mib, tree_mib = (
        get_resident_mib(member),
        int(get_metric(member, "rootcast_member_tree_memory_bytes")) // MEBIBYTE,
    )
    summary = (
        f"the idle member is resident with {resident_mib} MiB for {data_mib} MiB of data and {tree_mib} MiB of "
        f"tree nodes"
    )
    check_condition(
        resident_mib <= BOUND_MIB, f"{summary}; the bound at the store's quota of {QUOTA_MIB} MiB is {BOUND_MIB} MiB"
    )
exit_with_result(summary)
