"""A "job end" that exits with 0 must end the job in the store that the cluster file lists and the brokers serve.

kv1 loses its disk, and is bootstrapped by mistake with a file that lists only itself. With --control, it starts empty.
"""

import sys
import time
from pathlib import Path

from launcher import require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    require_success(store.run_admin("job", "start", "job/1/", "--user", "1001"))
    store.require_success(0, "put", "job/1/key", "value")
    store.replace_disks(kv1)
    if "--control" not in sys.argv:
        tables = store.read_cluster_file().split("\n\n")
        tables = [table for table in tables if kv2["address"] not in table and kv3["address"] not in table]
        Path(kv1["cluster_file"]).write_text("\n\n".join(tables))
        flags = ["--name", "kv1", "--data-dir", kv1["data_dir"], "--witness-dir", kv1["witness_dir"]]
        require_success(store.run_command("member", "bootstrap", "--cluster", kv1["cluster_file"], *flags))
    store.start_nodes(kv1)
    time.sleep(5)
    status, output = store.run_admin("job", "end", "job/1/", timeout="10s")
    result = store.run_client(1, "get", "job/1/key", "--latest")
    check_condition(status or result[0] == 1, f"job end printed {output}, and a Latest read then returned {result}")
exit_with_result(f"job end exited with {status}")
