"""Pinned snapshots take 1 GiB more. A member needs twice the data plus 3 GiB. The scenario needs 6 GiB of memory.

The store has 16 values of 16 MiB and 5,000 status keys. Each commit replaces one value and all status keys. After each
pass over the values, a reader pins the snapshot, and renews it from then on. --control commits the status keys
separately.
"""

import os
import sys
import threading
import time

from lib.scenario import (
    MEBIBYTE,
    Cluster,
    RedisConnection,
    abort_scenario,
    check_condition,
    exit_with_result,
    get_metric,
)

IS_CONTROL = "--control" in sys.argv
VALUE_COUNT, STATUS_KEY_COUNT, PASS_COUNT, QUOTA_MIB = 16, 5000, 18, 300
BOUND_MIB = 2 * QUOTA_MIB + 3072
pinned_tokens, stop_event = [], threading.Event()


def renew_pins(cluster: Cluster) -> None:
    while not stop_event.wait(2):
        for token in list(pinned_tokens):
            status, output = cluster.run_client(0, "get", "job/1/status/0", "--at", token)
            if status and "expired" in output:
                pinned_tokens.remove(token)


def set_keys(connection: RedisConnection, fields: list) -> None:
    if (reply := connection.run_command("MSET", *fields)) != b"+OK":
        stop_event.set()
        abort_scenario(f"MSET returned {reply!r}")


with Cluster("--members", "1", "--brokers", "1", "--quota", f"{QUOTA_MIB}MiB") as cluster:
    member, connection = cluster.members[0], RedisConnection(cluster.brokers[0], 60)
    renewer = threading.Thread(target=renew_pins, args=(cluster,), daemon=True)
    renewer.start()
    for pass_index in range(PASS_COUNT):
        status_fields = [field for rank in range(STATUS_KEY_COUNT) for field in (f"job/1/status/{rank}", pass_index)]
        for value_index in range(VALUE_COUNT):
            value_fields = [f"job/1/weights/{value_index}", os.urandom(1024) * (16 * 1024)]
            for fields in (status_fields, value_fields) if IS_CONTROL else (status_fields + value_fields,):
                set_keys(connection, fields)
        pinned_tokens.append(connection.run_command("ROOTCAST.TOKEN").decode())
        cluster.require_success(0, "get", "job/1/status/0", "--at", pinned_tokens[-1])
    time.sleep(12)  # Old snapshots without a pin stay for 10 s.
    stop_event.set()
    renewer.join()
    resident_mib, tree_mib, data_mib = (
        int(get_metric(member, name)) // MEBIBYTE
        for name in ("process_resident_memory_bytes", "rootcast_member_tree_memory_bytes", "rootcast_member_data_bytes")
    )
    summary = (
        f"with {data_mib} MiB of data and {len(pinned_tokens)} live pins, the member has {tree_mib} MiB of tree "
        f"nodes and is resident with {resident_mib} MiB"
    )
    check_condition(
        resident_mib <= BOUND_MIB, f"{summary}; the bound at the store's quota of {QUOTA_MIB} MiB is {BOUND_MIB} MiB"
    )
exit_with_result(summary)
