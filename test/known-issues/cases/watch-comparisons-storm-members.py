"""A new root causes no storm of identical upstream fetches. It needs `ss` from iproute2.

200 processes on 6 leaves, below 3 relays, watch one prefix. One commit writes 4,000 addresses of 256 bytes under it (1
MiB). The members should send that about once to each relay. With --control the processes list the prefix with the
commit's token.
"""

import re
import subprocess
import sys
import time

from lib.scenario import MEBIBYTE, Cluster, abort_scenario, check_condition, collect_lines, exit_with_result, wait_until

IS_CONTROL = "--control" in sys.argv
READER_COUNT, RELAY_COUNT, LEAF_COUNT, KEY_COUNT, VALUE_BYTES, PREFIX = 200, 3, 6, 4000, 256, "job/1/address/"
BOUND_MIB = 4 * RELAY_COUNT * KEY_COUNT * (VALUE_BYTES + 20) / MEBIBYTE


def get_sent_mib(cluster: Cluster) -> float:
    """Return what the members have sent on their open accepted connections, which excludes replication."""
    expression = " or ".join(f"src {member['address']}" for member in cluster.members)
    output = subprocess.run(["ss", "-tinH", expression], capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(r"bytes_acked:(\d+)", output))) / MEBIBYTE


with Cluster("--brokers", str(RELAY_COUNT + LEAF_COUNT), "--fanout", str(RELAY_COUNT)) as cluster:
    broker_indexes = [RELAY_COUNT + index % LEAF_COUNT for index in range(READER_COUNT)]
    time.sleep(8)  # Leaves that started on a member return to their relays.
    if not IS_CONTROL:
        readers = [
            cluster.start_client(index, "watch", "--prefix", PREFIX, "--count", "2", "--timeout", "60s")
            for index in broker_indexes
        ]
        outputs = [collect_lines(reader.stdout) for reader in readers]
        if not wait_until(lambda: all(outputs), 30):
            abort_scenario("a watch printed no reset within 30 s")
        time.sleep(1)
    earlier_mib = get_sent_mib(cluster)
    transaction = "".join(f"put {PREFIX}{rank:04} {'x' * VALUE_BYTES}\n" for rank in range(KEY_COUNT))
    token = cluster.require_success(0, "txn", input_text=transaction).split()[0]
    if IS_CONTROL:
        readers = [
            cluster.start_client(index, "list", PREFIX, "--token", token, "--timeout", "60s")
            for index in broker_indexes
        ]
        outputs = [collect_lines(reader.stdout) for reader in readers]
    if not wait_until(lambda: all(len(lines) >= KEY_COUNT for lines in outputs), 60):
        abort_scenario(f"a reader printed fewer than {KEY_COUNT} lines within 60 s")
    sent_mib = get_sent_mib(cluster) - earlier_mib
    summary = (
        f"the members sent {sent_mib:.0f} MiB to {RELAY_COUNT} relays, for one commit of 1 MiB and {READER_COUNT} "
        f"readers"
    )
    check_condition(sent_mib <= BOUND_MIB, f"{summary}; expected at most {BOUND_MIB:.0f} MiB")
exit_with_result(summary)
