"""A refused force-recover must name the way out, also if an earlier one served and wrote no file.

After a restore, a forced recovery serves, and its generation reaches no file. A later one is interrupted before it
serves. kv1 has one entry more than the others. With --control, the file names the first forced store.
"""

import signal
import sys
import time

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    require_success(store.run_admin("backup", store.backup_path))
    store.restore_backup()
    restored_file = store.read_cluster_file()
    store.kill_nodes(kv2)
    store.power_off(kv3)
    store.start_nodes(kv3)
    time.sleep(4)
    require_success(store.force_recovery())
    if "--control" not in sys.argv:
        store.write_cluster_file(restored_file)  # An interruption before the write leaves this.
    store.start_nodes(kv2)
    assert store.wait_for_members(20), f"kv2 did not join: {store.get_roles()}"
    require_success(store.run_admin("member", "transfer-leader", "kv1"))
    store_id = store.require_success(0, "put", "job/state", "1").split(".")[0]
    time.sleep(0.5)
    store.signal_nodes(signal.SIGSTOP, kv2, kv3)
    store.run_client(0, "put", "job/state", "2", timeout="1s")
    store.power_off(kv3)
    store.start_nodes(kv3)
    time.sleep(5)

    # The command waits several seconds for the status of kv2, so kv3 has answered before it is paused.
    join_count = store.count_log_lines(kv1, "the member joined a store")
    command = store.start_client(0, "member", "force-recover", "--cluster", store.cluster_file)
    time.sleep(2)
    store.signal_nodes(signal.SIGSTOP, kv3)
    assert wait_until(lambda: store.count_log_lines(kv1, "the member joined a store") > join_count, 20)
    command.kill()
    store.power_off(kv2, kv3)
    store.start_nodes(kv2, kv3)
    time.sleep(4)
    status, output = store.force_recovery()
    if "--store" in output:
        status, output = store.force_recovery("--store", store_id)
    check_condition(status == 0 and store.wait_for_members(15), f"force-recover exited with status {status}: {output}")
exit_with_result("the repeated command recovered the store")
