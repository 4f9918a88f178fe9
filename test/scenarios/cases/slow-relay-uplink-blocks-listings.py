"""A leaf stays below a relay whose uplink has 200 kB/s while clients write values of 2 MB, so its listings time out.

With --control, the writers send about as many bytes in values of 30 kB, and listings succeed.
"""

import re
import sys
import time

from launcher import Cluster
from lib.proxy import SharedUplink
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.writers import start_writers

VALUE_BYTES = 30_000 if "--control" in sys.argv else 2_000_000
BYTES_PER_SECOND, CHUNK_BYTES, WRITER_COUNT, OBSERVATION_SECONDS = 200_000, 1400, 2, 15
LEAF_INDEX = 2


def get_parent_name(cluster: Cluster) -> str:
    with open(f"{cluster.directory}/logs/{cluster.brokers[LEAF_INDEX]['name']}.log") as file:
        return re.findall(r'"connected to parent".* parent=(\S+)', file.read())[-1]


with Cluster("--brokers", "4", "--fanout", "2") as cluster:
    leaf = cluster.brokers[LEAF_INDEX]
    cluster.restart_nodes(leaf)
    cluster.require_success(LEAF_INDEX, "put", "job/2/state", "0")
    relay = next(broker for broker in cluster.brokers if broker["name"] == get_parent_name(cluster))
    uplink = SharedUplink(cluster.members, BYTES_PER_SECOND, CHUNK_BYTES)
    cluster.restart_nodes(relay, flags=uplink.flags)
    cluster.require_success(cluster.brokers.index(relay), "get", "job/2/state")
    cluster.restart_nodes(leaf)
    cluster.require_success(LEAF_INDEX, "get", "job/2/state")
    if get_parent_name(cluster) != relay["name"]:
        abort_scenario("the leaf did not connect to its relay")
    start_writers(cluster, WRITER_COUNT, VALUE_BYTES, large_index=LEAF_INDEX, small_index=LEAF_INDEX)
    time.sleep(2)
    uplink.is_limited = True
    time.sleep(OBSERVATION_SECONDS)
    statuses = [cluster.run_client(LEAF_INDEX, "list", "job/2/", timeout="3s")[0] for _ in range(5)]
    summary = f"listings exited with {statuses}, and the leaf's parent is {get_parent_name(cluster)}"
    check_condition(not any(statuses), f"{OBSERVATION_SECONDS} s after relay {relay['name']} became slow, {summary}")
exit_with_result(f"relay {relay['name']} is slow, {summary}")
