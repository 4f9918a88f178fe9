"""Omitted machines of an undone restore must not stop the store that "member force-recover" created.

The restored store's leader kv3 and its follower kv2 are paused. kv1 gets its old data directory back, a new machine
takes the name kv2, and "member force-recover" continues that directory. It must refuse until the old kv2 is named as
stopped, and the directory's store is selected. The paused machines then resume.
With --control, they stay paused.
"""

import os
import shutil
import signal
import sys
import time

from launcher import Deployment, require_success, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result

with Deployment("kv1", "kv2", "kv3") as store, Deployment("kv2") as new:
    (kv1, kv2, kv3), [new_kv2] = store.members, new.members
    store.start_store()
    old_store_id = require_success(store.run_admin("backup", store.directory + "/backup")).split(".")[0]
    store.kill_nodes(*store.members)
    for member in store.members:
        os.rename(member["data_dir"], member["data_dir"] + ".old")
    store.start_nodes(*store.members)
    require_success(store.run_admin("restore", store.directory + "/backup"))
    store.wait_for_members(20)
    require_success(store.run_admin("member", "transfer-leader", "kv3"))
    time.sleep(1)
    store.signal_nodes(signal.SIGSTOP, kv3, kv2)
    store.kill_nodes(kv1, *store.brokers)
    shutil.rmtree(kv1["data_dir"])
    os.rename(kv1["data_dir"] + ".old", kv1["data_dir"])
    if "--reboot" in sys.argv:
        shutil.rmtree(kv1["witness_dir"])
    text = store.read_cluster_file().replace(kv2["address"], new_kv2["address"])
    store.replace_cluster_file(store.directory + "/new.toml", text)
    new.cluster_file = store.cluster_file
    store.start_nodes(kv1, *store.brokers)
    new.start_nodes(new_kv2)
    time.sleep(4)
    for flags, expected in (
        ((), "--stopped kv2"),
        (("--stopped", "kv2"), "issued new credentials for kv2"),
        ((), f"kv1 holds store {old_store_id}"),
    ):
        status, output = store.run_admin("member", "force-recover", *flags)
        check_condition(status == 2 and expected in output, f"force-recover {flags} exited with {status}: {output}")
        new.signal_nodes(signal.SIGHUP, new_kv2)
        time.sleep(1)
    if not wait_until(lambda: store.run_admin("member", "force-recover", "--store", old_store_id)[0] == 0, 40):
        abort_scenario("force-recover did not succeed within 40 s")
    store_id = require_success(store.run_client(0, "put", "job/state", "2", timeout="20s")).split(".")[0]
    if "--control" not in sys.argv:
        store.signal_nodes(signal.SIGCONT, kv3, kv2)
    time.sleep(6)
    status, output = store.run_client(0, "put", "job/state", "3")
    logs = {"new kv2": new.read_log(new_kv2), **{member["name"]: store.read_log(member) for member in store.members}}
    stopped = [name for name, lines in logs.items() if any("store was replaced" in line for line in lines)]
    check_condition(
        status == 0 and output.startswith(store_id) and "new kv2" not in stopped,
        f"beside the recovered store {store_id}, {stopped} stopped, and put exited with status {status}: {output}",
    )
exit_with_result(f"the recovered store served, and {stopped} stopped")
