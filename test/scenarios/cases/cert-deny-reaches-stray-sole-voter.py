"""If "cert deny" reports that it has updated the store, the store of the cluster file must refuse that certificate.

kv1 loses its disk, and is bootstrapped by mistake with a file that lists only itself, while kv2 and kv3 are down.
They return after the command. With --control, kv1 starts empty.
"""

import sys
import time
from pathlib import Path

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    assert wait_until(lambda: '"feature_level":8' in store.run_client(0, "status", "--json")[1].replace(" ", ""), 20)
    store.require_success(1, "put", "job/1/before", "1")  # A broker that has had no store adopts that of kv1.
    store.kill_nodes(kv2, kv3)
    store.replace_disks(kv1)
    if "--control" not in sys.argv:
        tables = store.read_cluster_file().split("\n\n")
        kept_tables = [table for table in tables if kv2["address"] not in table and kv3["address"] not in table]
        Path(kv1["cluster_file"]).write_text("\n\n".join(kept_tables))
        flags = ("--name", "kv1", "--data-dir", kv1["data_dir"], "--witness-dir", kv1["witness_dir"])
        require_success(store.run_command("member", "bootstrap", "--cluster", kv1["cluster_file"], *flags))
    store.start_nodes(kv1)
    time.sleep(3)
    output = require_success(store.run_admin("cert", "deny", "b2"))
    print(output)

    store.kill_nodes(kv1)
    store.start_nodes(kv2, kv3)
    store.require_success(0, "put", "job/1/first", "1")
    time.sleep(3)
    is_served = store.run_client(1, "put", "job/1/second", "1")[0] == 0
    check_condition("and the store" not in output or not is_served, "the store was reported as updated, and serves b2")
exit_with_result("cert deny has reported no denial that the store lacks")
