"""A backup with a cluster file of three voters must not come from a member that was bootstrapped alone.

kv3 loses its disk, and is bootstrapped by mistake with a file that lists only itself. kv1 and kv2 answer no connection,
as behind a partition. With --control, they refuse connections instead.
"""

import signal
import sys
from pathlib import Path

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    token = store.require_success(0, "put", "job/1/key", "value")
    store.replace_disks(kv3)
    store.signal_nodes(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP, kv1, kv2)
    tables = store.read_cluster_file().split("\n\n")
    tables = [table for table in tables if kv1["address"] not in table and kv2["address"] not in table]
    Path(kv3["cluster_file"]).write_text("\n\n".join(tables))
    flags = ["--name", "kv3", "--data-dir", kv3["data_dir"], "--witness-dir", kv3["witness_dir"]]
    require_success(store.run_command("member", "bootstrap", "--cluster", kv3["cluster_file"], *flags))
    store.start_nodes(kv3)
    assert wait_until(lambda: store.run_command("grants", "--cluster", kv3["cluster_file"])[0] == 0, 20)
    status, output = store.run_admin("backup", store.backup_path, timeout="25s")
    check_condition(status, f"the backup is of another store: it has token {output}, and the put had {token}")
exit_with_result(f"backup exited with {status}")
