"""A watch at depth 3 must deliver a commit of over 256 KiB although the top relays' links take 600 ms.

With --control, the commit fits in one reply of the watch.
"""

import json
import sys
import time

from lib.scenario import Cluster, abort_scenario, check_condition, collect_lines, exit_with_result, wait_until

KEY_COUNT = 100 if "--control" in sys.argv else 300
LEAF_INDEX = 7

with Cluster("--brokers", "8", "--fanout", "2") as cluster:
    cluster.kill_nodes(*cluster.brokers)
    # Each level starts after its parents serve, so that no broker falls back on a member.
    for indexes, flags in ((0, 1), ["--link-delay=600ms"]), ((2, 3, 4, 5), []), ((6, 7), []):
        cluster.start_nodes(*(cluster.brokers[index] for index in indexes), flags=flags)
        for index in indexes:
            cluster.require_success(index, "put", "other/ready", "1")
    watcher = cluster.start_client(LEAF_INDEX, "watch", "--prefix", "job/1/", "--json")
    batches = collect_lines(watcher.stdout)
    if not wait_until(lambda: batches, 20):
        abort_scenario("the watch printed no first batch")
    statements = "".join(f"put job/1/address/{rank} {'x' * 1000}\n" for rank in range(KEY_COUNT))
    token = cluster.require_success(LEAF_INDEX, "txn", input_text=statements)
    start_time = time.monotonic()
    listing = cluster.require_success(LEAF_INDEX, "list", "job/1/", "--token", token)
    print(
        f"a listing through the same leaf returned {len(listing.splitlines())} keys in "
        f"{time.monotonic() - start_time:.1f} s"
    )
    if check_condition(
        wait_until(lambda: len(batches) > 1, 45),
        f"the watch delivered neither the commit of {KEY_COUNT} keys nor an error in 45 s",
    ):
        check_condition(
            len(json.loads(batches[1])["entries"]) == KEY_COUNT, "the batch does not have all keys of the commit"
        )
exit_with_result(f"the watch delivered the commit of {KEY_COUNT} keys")
