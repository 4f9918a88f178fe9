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
        return store.count_log_lines(member, "while in use") > 0 and store.count_log_lines(member, "the member has recovered") > 0

    replaced = store.members[0]
    os.rename(replaced["data_dir"], replaced["data_dir"] + ".volume")
    check_condition(wait_until(lambda: has_recovered(replaced), 20), "the member did not notice that its directory was replaced")
    assert store.wait_for_members(20)
    store.kill_nodes(*store.members)
    store.start_nodes(*store.members[:2])
    check_condition(store.run_client(0, "get", "job/1/key", "--latest") == (0, "value"), "the new directory and one other lack the key")
exit_with_result("the member recovered into its new directory")
