"""The steps in the manual must return running brokers to the only store.

The brokers adopt a restored store whose generation reaches no cluster file, as after an interrupted restore.
The operator then moves the old data directories back, which resume by themselves at the lower generation.
With --control, the brokers restart instead of the operator's steps.
"""

import re
import sys

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    store.start_store()
    store_id = store.require_success(0, "put", "job/state", "1").split(".")[0]
    saved_text = store.read_cluster_file()
    require_success(store.run_admin("backup", store.backup_path))
    store.restore_backup()
    store.require_success(0, "put", "job/state", "2")
    store.replace_disks(*store.members, load_from="old")
    store.start_nodes(*store.members)
    pattern = re.compile(r"replaced by one of generation (\d+)")
    refusal = wait_until(lambda: pattern.search("".join(store.read_log(store.brokers[0]))), 30)
    assert refusal, "the broker logged no refusal"

    if "--control" in sys.argv:
        store.restart_nodes(*store.brokers)
    else:
        store.write_cluster_file(f"store_generation = {refusal[1]}\n{saved_text}")
        store.push_cluster_file(*store.members)
        assert wait_until(lambda: all(store.count_log_lines(m, "store was replaced") for m in store.members), 30)
        require_success(store.force_recovery("--store", store_id))
    result = store.run_client(0, "get", "job/state", "--latest", timeout="20s")
    check_condition(result == (0, "1"), f"after force-recover --store {store_id}, a Latest read returned {result}")
exit_with_result("the broker served")
