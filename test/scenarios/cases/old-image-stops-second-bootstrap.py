"""An old copy of the cluster file and an old machine must not stop a healthy store.

A restored store loses all disks, and is bootstrapped again from the copy of the file that was saved with the backup.
Later kv3 boots from an image of the restored store's time. With --control, the bootstrap uses the current file.
"""

import sys
import time

from launcher import require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv3 = store.members[2]
    store.start_store()
    saved_text = store.read_cluster_file()
    require_success(store.run_admin("backup", store.backup_path))
    store.restore_backup()
    image_text = store.read_cluster_file()

    store.kill_nodes(*store.brokers)
    store.replace_disks(*store.members, save_as="image")
    if "--control" not in sys.argv:
        store.write_cluster_file(saved_text)
    store.push_cluster_file(*store.members)
    store.start_store()
    store.require_success(0, "put", "job/state", "second bootstrap")

    store.replace_disks(kv3, load_from="image")
    store.write_cluster_file(image_text)
    store.push_cluster_file(kv3)
    store.start_nodes(kv3)
    time.sleep(4)
    result = store.run_client(0, "get", "job/state", "--latest")
    check_condition(result == (0, "second bootstrap"), f"beside the old image, a Latest read returned {result}")
exit_with_result("the store served")
