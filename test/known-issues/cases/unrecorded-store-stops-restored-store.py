"""One machine that starts with a disk of the replaced store must not stop the restored store.

A backup from before an earlier restore is restored on kv1 and on new machines called kv2 and kv3, by an administrator
whose cluster file is from before that restore, after kv1 and the brokers have rebooted, and while the
old disk of kv1 is detached. The restore must refuse until the old machines are named as stopped.
kv1 then boots from its old disk, with its old cluster file, and the old machines return, even with accepted certificates.
With --control, the administrator has the current cluster file.
"""

import os
import re
import shutil
import signal
import sys
import time

from lib.deployment import Deployment, allocate_address, require_success
from lib.scenario import check_condition, exit_with_result


def restart_members_empty(store: Deployment, suffix: str) -> None:
    for name in store.members:
        os.rename(f"{store.directory}/{name}", f"{store.directory}/{suffix}.{name}")
    store.start_nodes(*store.members)
    time.sleep(1)


with Deployment(3) as store, Deployment(3) as replaced:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, "b1", "b2")
    require_success(store.run_client("b1", "put", "job/state", "1", timeout="20s"))
    require_success(store.run_admin("backup", store.directory + "/backup"))
    store.kill_nodes(*store.members)
    restart_members_empty(store, "first")
    require_success(store.run_admin("restore", store.directory + "/backup"))
    time.sleep(2)

    # The old machines keep their data directories, witnesses and cluster file.
    store.kill_nodes(*store.members, "b1", "b2")
    replaced.cluster_file, store.cluster_file = store.cluster_file, store.directory + "/new.toml"
    with open(replaced.cluster_file) as file:
        text = file.read()
    for name in ("kv2", "kv3"):
        text = text.replace(store.members[name], allocate_address())
        os.symlink(f"{store.directory}/replaced.{name}", f"{replaced.directory}/{name}")
        os.rename(f"{store.witness_root}/{name}", f"{replaced.witness_root}/{name}")
    if "--control" not in sys.argv:
        text = re.sub(r"store_generation = \d+", "", text)
    with open(store.cluster_file, "w") as file:
        file.write(text)
    shutil.rmtree(store.witness_root + "/kv1")
    store.start_nodes("b1", "b2")
    restart_members_empty(store, "replaced")
    for flags, expected in (((), "--stopped kv2,kv3"), (("--stopped", "kv2,kv3"), "issued new credentials")):
        status, output = store.run_admin("restore", store.directory + "/backup", *flags)
        check_condition(status == 2 and expected in output, f"restore {flags} exited with status {status}: {output}")
    for name in ("kv2", "kv3"):
        store.processes[name].send_signal(signal.SIGHUP)
    time.sleep(1)
    require_success(store.run_admin("restore", store.directory + "/backup", "--stopped", "kv2,kv3"))
    store_id = require_success(store.run_client("b1", "put", "job/state", "2", timeout="20s")).split(".")[0]

    store.kill_nodes("kv1")
    os.symlink(store.directory + "/replaced.kv1", replaced.directory + "/kv1")
    replaced.start_nodes("kv2", "kv3", "kv1")
    time.sleep(8)
    status, output = store.run_client("b1", "put", "job/state", "3")
    check_condition(
        status == 0 and output.startswith(store_id),
        f"with two intact voters of the restored store {store_id}, put exited with status {status}: {output}",
    )
exit_with_result("the restored store served")
