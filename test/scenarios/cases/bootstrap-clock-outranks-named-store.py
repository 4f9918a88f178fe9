"""Without --store, a forced recovery must not continue a store that the named one has replaced.

The clocks were a day ahead at a second bootstrap, and the backup of the first store is then restored, so the restored
store has the lower generation. Later the running voters have an empty disk and one from before the restore.
A store_generation that only the bootstrap sees stands for the clocks. With --control, they are right.
"""

import sys
import time

from launcher import require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    require_success(store.run_admin("backup", store.backup_path))
    store.replace_disks(*store.members)
    store.kill_nodes(*store.brokers)
    original_text = store.read_cluster_file()
    if "--control" not in sys.argv:
        store.write_cluster_file(f"store_generation = {int(time.time() + 86400) * 1000}\n{original_text}")
    store.start_store()
    store.write_cluster_file(original_text)
    store.kill_nodes(*store.brokers)
    store.restore_backup()
    store.power_off(kv2)
    store.replace_disks(kv1)
    store.replace_disks(kv3, load_from="old")
    store.push_cluster_file(*store.members)
    store.start_nodes(kv1, kv3)
    status, output = store.force_recovery()
    check_condition(status == 2 and "--store" in output, f"force-recover exited with status {status}: {output}")
exit_with_result("the command refused the replaced store")
