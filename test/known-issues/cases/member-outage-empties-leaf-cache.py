"""When all members go down at once, leaves move between relays that are equally cut off, and drop their caches.

The relays start at different times, as on separate machines. With --control, the leaves run with
--filter-announcements=false.
"""

import random
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result

LEAF_FLAGS = ["--filter-announcements=false"] if "--control" in sys.argv else []
RELAY_COUNT, BROKER_COUNT, MAX_OUTAGE_COUNT = 4, 20, 4

with Cluster("--brokers", str(BROKER_COUNT), "--fanout", str(RELAY_COUNT)) as cluster:
    leaf_indexes = range(RELAY_COUNT, BROKER_COUNT)
    cluster.require_success(0, "txn", input_text="".join(f"put job/1/{index} x\n" for index in leaf_indexes))
    for outage in range(MAX_OUTAGE_COUNT):
        cluster.kill_nodes(*cluster.brokers)
        for relay in cluster.brokers[:RELAY_COUNT]:
            cluster.start_nodes(relay)
            time.sleep(random.uniform(0.1, 0.6))
        cluster.require_success(RELAY_COUNT - 1, "get", f"job/1/{RELAY_COUNT}")
        cluster.start_nodes(*cluster.brokers[RELAY_COUNT:], flags=LEAF_FLAGS)
        time.sleep(2)
        for index in leaf_indexes:
            cluster.require_success(index, "get", f"job/1/{index}")
        time.sleep(random.uniform(1, 2))

        cluster.kill_nodes(*cluster.members)
        time.sleep(4)
        clients = {
            index: cluster.start_client(index, "get", f"job/1/{index}", "--eventual", "--timeout", "2s")
            for index in leaf_indexes
        }
        failed_indexes = [index for index, client in clients.items() if client.wait()]
        print(
            f"outage {outage + 1}: {len(failed_indexes)} of {len(clients)} leaves no longer serve the key "
            f"that they had cached"
        )
        if not check_condition(
            not failed_indexes, "an eventual read of a cached key failed, although the leaf and its relay kept running"
        ):
            print(clients[failed_indexes[0]].stderr.read().strip())
            with open(f"{cluster.directory}/logs/{cluster.brokers[failed_indexes[0]]['name']}.log") as log:
                print(*[line for line in log if "connected to parent" in line][-2:], sep="", end="")
            break
        cluster.start_nodes(*cluster.members)
        cluster.require_success(0, "put", "job/1/step", "1")
exit_with_result("every leaf kept serving its cached key")
