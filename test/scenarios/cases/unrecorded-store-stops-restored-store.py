"""One machine that starts with a disk of the replaced store must not stop the restored store.

A backup from before an earlier restore is restored on kv1 and on new machines called kv2 and kv3, by an administrator
whose cluster file is from before that restore, after kv1 and the brokers have rebooted, and while the
old disk of kv1 is detached. The restore must refuse until the old machines are named as stopped.
kv1 then boots from its old disk, with its old cluster file, and the old machines return with accepted certificates.
With --control, the administrator has the current cluster file.
"""

import os
import re
import shutil
import signal
import sys
import time

from launcher import Deployment, allocate_address, require_success
from lib.scenario import check_condition, exit_with_result


def restart_members_empty(store: Deployment, suffix: str) -> None:
    for member in store.members:
        os.rename(member["data_dir"], f"{member['data_dir']}.{suffix}")
    store.start_nodes(*store.members)
    time.sleep(1)


with Deployment("kv1", "kv2", "kv3") as store, Deployment("kv1", "kv2", "kv3") as replaced:
    kv1, kv2, kv3 = store.members
    store.start_store()
    require_success(store.run_client(0, "put", "job/state", "1", timeout="20s"))
    require_success(store.run_admin("backup", store.directory + "/backup"))
    store.kill_nodes(*store.members)
    restart_members_empty(store, "first")
    require_success(store.run_admin("restore", store.directory + "/backup"))
    time.sleep(2)

    # The old machines keep their data directories, witnesses and cluster file.
    store.kill_nodes(*store.members, *store.brokers)
    replaced.cluster_file, text = store.cluster_file, store.read_cluster_file()
    for member, old_member in zip((kv2, kv3), replaced.members[1:], strict=True):
        text = text.replace(member["address"], allocate_address())
        os.symlink(member["data_dir"] + ".replaced", old_member["data_dir"])
        os.rename(member["witness_dir"], old_member["witness_dir"])
    if "--control" not in sys.argv:
        text = re.sub(r"store_generation = \d+", "", text)
    store.replace_cluster_file(store.directory + "/new.toml", text)
    shutil.rmtree(kv1["witness_dir"])
    store.start_nodes(*store.brokers)
    restart_members_empty(store, "replaced")
    for flags, expected in (((), "--stopped kv2,kv3"), (("--stopped", "kv2,kv3"), "issued new credentials")):
        status, output = store.run_admin("restore", store.directory + "/backup", *flags)
        check_condition(status == 2 and expected in output, f"restore {flags} exited with status {status}: {output}")
    store.signal_nodes(signal.SIGHUP, kv2, kv3)
    time.sleep(1)
    require_success(store.run_admin("restore", store.directory + "/backup"))
    store_id = require_success(store.run_client(0, "put", "job/state", "2", timeout="20s")).split(".")[0]

    store.kill_nodes(kv1)
    os.symlink(kv1["data_dir"] + ".replaced", replaced.members[0]["data_dir"])
    replaced.start_nodes(*replaced.members[1:], replaced.members[0])
    time.sleep(8)
    status, output = store.run_client(0, "put", "job/state", "3")
    check_condition(
        status == 0 and output.startswith(store_id),
        f"with two intact voters of the restored store {store_id}, put exited with status {status}: {output}",
    )
exit_with_result("the restored store served")
