"""A barrier arrival within the limits grows past the largest frame, and the leaf drops the parent link that all its
users share.
"""

import sys
import threading
import time

from lib.native import TYPE_ARRIVE, NativeConnection, encode_bytes, encode_varint
from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


# The trigger is the number of elements in the arrival's list of ranks.
BARRIER_SIZE = 1 << 22
RANK_COUNT = 1 if IS_CONTROL else BARRIER_SIZE
with Cluster("--brokers", "3", "--fanout", "2") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER, "--quota", "1KiB")
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER)
    time.sleep(1)
    leaf, results, deadline = cluster.brokers[2], [], time.monotonic() + 12
    arrival = (
        encode_varint(3000)
        + encode_bytes(b"job/1/0/ready")
        + b"\0"
        + encode_varint(BARRIER_SIZE)
        + encode_varint(RANK_COUNT)
        + encode_varint(1 << 20) * RANK_COUNT
        + encode_varint((1 << 40) - 1)
        + b"\0"
    )
    connection = NativeConnection(leaf, FIRST_USER)

    def repeat_arrival() -> None:
        """Arrive again after each retryable error, as the protocol prescribes."""
        while time.monotonic() < deadline:
            connection.send_frame(TYPE_ARRIVE, arrival)
            connection.receive_frame()

    threading.Thread(target=repeat_arrival, daemon=True).start()
    while (start_time := time.monotonic()) < deadline:
        results.append(
            (
                *run_as_user(cluster, SECOND_USER, 2, "put", "job/2/0/key", "value", "--timeout", "2s"),
                time.monotonic() - start_time,
            )
        )
        time.sleep(0.05)
    with (
        open(f"/proc/{leaf['pid']}/status") as status_file,
        open(f"{cluster.directory}/logs/{leaf['name']}.log") as log,
    ):
        peak_mebibytes = max(int(line.split()[1]) >> 10 for line in status_file if line.startswith("VmHWM"))
        losses = [line.strip() for line in log if "disconnected from parent" in line and "invalid frame length" in line]
    failed = [result for result in results if result[0]]
    print(
        f"job 2: {len(results)} puts in 12 s, {len(failed)} failed, slowest "
        f"{max(result[2] for result in results):.2f} s {failed[:1]}"
    )
    print(f"leaf: peak of {peak_mebibytes} MiB, {len(losses)} lost links {losses[:1]}")
    check_condition(not losses, "one user's request made the leaf drop its parent")
    check_condition(peak_mebibytes <= 128, "the leaf took more than 128 MiB")
exit_with_result("the leaf kept its parent")
