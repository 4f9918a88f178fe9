"""A member whose data directory is replaced while it runs must report that, and recover into the directory at its path.

A rename of the directory stands for the unmount of its volume. The store is idle, so that no member creates a file.
"""

import os

from launcher import Node, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    store.start_store()
    store.require_success(0, "put", "job/1/key", "value")

    def has_recovered(member: Node) -> bool:
        return all(store.count_log_lines(member, text) for text in ("while in use", "the member has recovered"))

    replaced = store.members[0]
    os.rename(replaced["data_dir"], replaced["data_dir"] + ".volume")
    check_condition(wait_until(lambda: has_recovered(replaced), 20), "the member did not notice the rename")
    assert store.wait_for_members(20)
    store.kill_nodes(*store.members)
    store.start_nodes(*store.members[:2])
    result = store.run_client(0, "get", "job/1/key", "--latest")
    check_condition(result == (0, "value"), f"with the new directory and one other, the read returned {result}")
exit_with_result("the member recovered into its new directory")
