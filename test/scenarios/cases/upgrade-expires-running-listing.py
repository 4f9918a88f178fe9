"""A listing that runs during a rolling upgrade must see only a delay.

The store runs release 0.9.0, the oldest that may join a running cluster. Two members and the broker are upgraded, and
the two members are then restarted one at a time. With --control, the third is upgraded too.
"""

import os
import signal
import sys
import time

from launcher import ROOTCAST, Cluster, Node
from lib.releases import get_release_path
from lib.scenario import check_condition, exit_with_result

KEY_COUNT = 60000

with Cluster("--brokers", "1", executable=get_release_path("0.9.0")) as cluster:

    def write_keys(value: str) -> None:
        cluster.require_success(
            0, "txn", input_text="".join(f"put job/1/{index:06}{'k' * 60} {value}\n" for index in range(KEY_COUNT))
        )

    def upgrade_node(node: Node) -> None:
        os.kill(node["pid"], signal.SIGTERM)
        time.sleep(1)
        cluster.restart_nodes(node)
        cluster.wait_for_members(20)

    cluster.executable = ROOTCAST
    for node in cluster.brokers + cluster.members[: 3 if "--control" in sys.argv else 2]:
        upgrade_node(node)
    cluster.run_admin("member", "transfer-leader", "member3")
    time.sleep(4)
    write_keys("first")
    listing = cluster.start_client(0, "list", "job/1/", "--timeout", "100s")
    first_line = listing.stdout.readline()
    write_keys("second")
    for _ in range(13):
        cluster.require_success(0, "put", "job/2/progress", "1")
        time.sleep(1)
    for member in cluster.members[:2]:
        upgrade_node(member)
        time.sleep(6)
    line_count = 1 + len(listing.stdout.readlines())
    check_condition(
        listing.wait() == 0 and line_count == KEY_COUNT,
        f"list exited with status {listing.returncode} after {line_count} of {KEY_COUNT} keys: "
        f"{listing.stderr.read().strip()}",
    )
    exit_with_result("the listing is complete")
