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

from lib.deployment import Deployment, allocate_address, require_success
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_until

with Deployment(3) as store, Deployment(3) as new:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, "b1", "b2")
    store.wait_for_members()
    old_store_id = require_success(store.run_admin("backup", store.directory + "/backup")).split(".")[0]
    store.kill_nodes(*store.members)
    for name in store.members:
        os.rename(f"{store.directory}/{name}", f"{store.directory}/{name}.old")
    store.start_nodes(*store.members)
    require_success(store.run_admin("restore", store.directory + "/backup"))
    store.wait_for_members()
    require_success(store.run_admin("member", "transfer-leader", "kv3"))
    time.sleep(1)
    for name in ("kv3", "kv2"):
        store.processes[name].send_signal(signal.SIGSTOP)
    store.kill_nodes("kv1", "b1", "b2")
    shutil.rmtree(store.directory + "/kv1")
    os.rename(store.directory + "/kv1.old", store.directory + "/kv1")
    if "--reboot" in sys.argv:
        shutil.rmtree(store.witness_root + "/kv1")
    with open(store.cluster_file) as file:
        text = file.read().replace(store.members["kv2"], allocate_address())
    new.cluster_file = store.cluster_file = store.directory + "/new.toml"
    with open(store.cluster_file, "w") as file:
        file.write(text)
    store.start_nodes("kv1", "b1", "b2")
    new.start_nodes("kv2")
    time.sleep(4)
    for flags, expected in (
        ((), "--stopped kv2"),
        (("--stopped", "kv2"), "issued new credentials for kv2"),
        (("--stopped", "kv2"), f"kv1 holds store {old_store_id}"),
    ):
        status, output = store.run_admin("member", "force-recover", *flags)
        check_condition(status == 2 and expected in output, f"force-recover {flags} exited with {status}: {output}")
        new.processes["kv2"].send_signal(signal.SIGHUP)
        time.sleep(1)
    if not wait_until(lambda: store.run_admin("member", "force-recover", "--store", old_store_id)[0] == 0, 40):
        abort_scenario("force-recover did not succeed within 40 s")
    store_id = require_success(store.run_client("b1", "put", "job/state", "2", timeout="20s")).split(".")[0]
    if "--control" not in sys.argv:
        for name in ("kv3", "kv2"):
            store.processes[name].send_signal(signal.SIGCONT)
    time.sleep(6)
    status, output = store.run_client("b1", "put", "job/state", "3")
    logs = {"new kv2": new.read_log("kv2"), **{name: store.read_log(name) for name in store.members}}
    stopped = [name for name, lines in logs.items() if any("store was replaced" in line for line in lines)]
    check_condition(
        status == 0 and output.startswith(store_id) and "new kv2" not in stopped,
        f"beside the recovered store {store_id}, {stopped} stopped, and put exited with status {status}: {output}",
    )
exit_with_result(f"the recovered store served, and {stopped} stopped")
