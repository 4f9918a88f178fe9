"""Three commits of 1.2 MB succeed in turn while every member's uplink carries 300 kB/s, and stalls for 220 ms each
second.

Each transfer to two followers needs about 11 s, and the timeout is 35 s. With --control, the same bytes are written
in values of 30 kB.
"""

import os
import sys
import time
from pathlib import Path

from launcher import Cluster
from lib.proxy import SharedUplink
from lib.releases import wait_for_feature_level
from lib.scenario import abort_scenario, check_condition, exit_with_result, start_thread

BYTES_PER_SECOND, CHUNK_BYTES, TOTAL_BYTES, STALL_SECONDS, STALL_INTERVAL_SECONDS = 300_000, 1500, 1_200_000, 0.22, 1.03
PUT_COUNT = 3
VALUE_BYTES = 30_000 if "--control" in sys.argv else TOTAL_BYTES


def repeat_stalls(uplinks: list[SharedUplink]) -> None:
    while True:
        time.sleep(STALL_INTERVAL_SECONDS)
        for uplink in uplinks:
            with uplink.lock:
                uplink.free_time = max(uplink.free_time, time.monotonic()) + STALL_SECONDS


with Cluster("--members", "3", "--brokers", "1") as cluster:
    uplinks = [
        SharedUplink([peer for peer in cluster.members if peer is not member], BYTES_PER_SECOND, CHUNK_BYTES)
        for member in cluster.members
    ]
    cluster.kill_nodes(*cluster.members)
    for member, uplink in zip(cluster.members, uplinks, strict=True):
        cluster.start_nodes(member, flags=uplink.flags)
    if not cluster.wait_for_members(20):
        abort_scenario("the members did not start")
    wait_for_feature_level(cluster)
    path = Path(cluster.scratch_directory, "value")
    path.write_bytes(os.urandom(VALUE_BYTES))
    time.sleep(6)  # A new leader does not hand over for 5 s.
    for uplink in uplinks:
        uplink.is_limited = True
    start_thread(repeat_stalls, uplinks)

    start_time = time.monotonic()
    for _ in range(PUT_COUNT * TOTAL_BYTES // VALUE_BYTES):
        status, message = cluster.run_client(0, "put", "job/1/value", "--file", str(path), timeout="35s")
        if status:
            break
    term_count = len(
        {
            line.partition("term=")[2].split()[0]
            for line in cluster.read_log(cluster.members[0])
            if "reason=slow" in line or "reason=handover" in line
        }
    )
    summary = f"after {time.monotonic() - start_time:.0f} s and {term_count} changes of leader"
    check_condition(status == 0, f"{summary}, a put exited with status {status}: {message[:80]}")
exit_with_result(f"all puts succeeded {summary}")
