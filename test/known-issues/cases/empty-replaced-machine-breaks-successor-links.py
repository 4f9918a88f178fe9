"""A machine that was replaced under its member's name must not disturb its successor, also if its disk is empty.

kv2 loses its disk, and a machine at a new address takes its name. The old machine returns with its outdated cluster
file and an empty disk, and kv1 fails. With --control, the old machine stays down.
"""

import os
import shutil
import subprocess
import sys
import time

from lib.deployment import Deployment, allocate_address, require_success
from lib.scenario import MEBIBYTE, ROOTCAST, abort_scenario, check_condition, exit_with_result

with Deployment(3) as store:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, "b1")
    require_success(store.run_client("b1", "put", "job/key", "value", timeout="20s"))
    time.sleep(2)

    store.kill_nodes(*store.members, "b1")
    shutil.rmtree(store.directory + "/kv2")
    old_cluster_file, store.cluster_file = store.cluster_file, store.directory + "/new.toml"
    with open(old_cluster_file) as old_file, open(store.cluster_file, "w") as new_file:
        new_file.write(old_file.read().replace(store.members["kv2"], allocate_address()))
    store.start_nodes(*store.members, "b1")
    if not store.wait_for_members():
        abort_scenario("the new machine did not recover")
    require_success(store.run_admin("member", "transfer-leader", "kv3"))

    if "--control" not in sys.argv:
        store.processes["kv2-old"] = subprocess.Popen(
            [
                ROOTCAST,
                "member",
                "run",
                "--name=kv2",
                f"--cluster={old_cluster_file}",
                f"--data-dir={store.directory}/kv2-old",
                f"--witness-dir={store.witness_root}/kv2-old",
                "--metrics-address=off",
            ],
            stderr=subprocess.DEVNULL,
        )
    time.sleep(3)
    store.kill_nodes("kv1")
    value_file = store.directory + "/value"
    with open(value_file, "wb") as file:
        file.write(os.urandom(15 * MEBIBYTE))
    statuses = [store.run_client("b1", "put", "job/large", f"--file={value_file}", timeout="6s")[0] for _ in range(3)]
    check_condition(not any(statuses), f"with two healthy members of three, puts of 15 MiB exited with {statuses}")
exit_with_result("the replaced machine did not disturb its successor")
