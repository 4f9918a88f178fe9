""" "rootcast restore" must return once the restored store serves, also if one member stalls while it writes the backup.

kv3 is paused when the command reports that every member has verified the backup. kv1 and kv2 then serve the new store.
The command must end within 45 s, which is over twice its stall timeout. Its own timeout is the default, one hour.
With --control, kv3 is killed instead.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from launcher import require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result, wait_for_exit

ATTEMPT_COUNT = 5

with Machines("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    value_path = Path(cluster.scratch_directory, "value")
    value_path.write_bytes(os.urandom(8 << 20))
    for index in range(8):  # Writing 64 MiB outlasts the delivery of the signal.
        cluster.require_success(0, "put", f"job/{index}", "--file", str(value_path))
    old_store_id = require_success(cluster.run_admin("backup", cluster.backup_path)).split(".")[0]
    kv3, original_text = cluster.members[2], cluster.read_cluster_file()
    for _ in range(ATTEMPT_COUNT):
        cluster.replace_disks(*cluster.members)
        cluster.write_cluster_file(original_text)
        cluster.start_nodes(*cluster.members)
        previous_count = cluster.count_log_lines(kv3, "restored a backup")
        argv = [cluster.executable, "restore", cluster.backup_path, "--cluster", cluster.cluster_file]
        restore = cluster.start_process(argv, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        assert any("Every member has verified" in line for line in restore.stderr), (
            "restore ended before the members had verified the backup"
        )
        cluster.signal_nodes(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP, kv3)
        time.sleep(0.5)
        if cluster.count_log_lines(kv3, "restored a backup") == previous_count:
            break
        restore.kill()
        restore.wait()
    else:
        raise AssertionError(f"kv3 had written the backup before the signal in all {ATTEMPT_COUNT} attempts")
    status = wait_for_exit(restore, 45)
    store_id = cluster.require_success(0, "put", "job/state", "1").split(".")[0]
    assert store_id != old_store_id, "the brokers serve the previous store"
    has_generation = "store_generation" in cluster.read_cluster_file()
    check_condition(
        status is not None,
        f"store {store_id} serves, but restore still runs after 45 s; the file has store_generation: {has_generation}",
    )
exit_with_result(f"restore exited with status {status}")
