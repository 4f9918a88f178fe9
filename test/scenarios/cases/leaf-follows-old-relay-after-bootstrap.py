"""A leaf with the cluster file of a second bootstrap must leave the omitted members, even if its relay missed the push.

With --control, the relay gets the file too.
"""

import re
import sys
import time

from launcher import require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    store.write_cluster_file(re.sub(r'(names = "b\d")', r'\1\ngroup = "rack"', store.read_cluster_file()))
    store.push_cluster_file(*store.members, *store.brokers)
    relay, leaf = store.brokers
    assert "  b1\n    b2" in re.sub(r" \(.*\)", "", require_success(store.run_admin("topology")))
    store.start_store()
    store.require_success(1, "put", "job/state", "first store")
    for omitted, name in zip(list(store.members), ("kv4", "kv5", "kv6"), strict=True):
        store.list_member(name)
        store.unlist_member(omitted)
    store.push_cluster_file(*store.members)
    store.bootstrap_members()
    store.start_nodes(*store.members)
    store.push_cluster_file(leaf, *([relay] if "--control" in sys.argv else []))
    time.sleep(20)
    store.require_success(1, "put", "job/result", "acknowledged")
    store.push_cluster_file(relay)
    time.sleep(10)
    result = store.run_client(1, "get", "job/result", "--latest")
    check_condition(result == (0, "acknowledged"), f"a put 20 s after the leaf's reload was lost: {result}")
exit_with_result("the leaf left the omitted members")
