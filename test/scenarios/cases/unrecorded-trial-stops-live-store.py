"""A trial restore under names that are not members must not stop the live store.

The live store comes from a restore. The same backup is restored as a trial on the spare machines kv4 to kv6, which
are then stopped. Their copy of the cluster file must first deny the live members. kv4 and kv5 are emptied and rebooted,
and replace kv1 and kv2. kv6 then runs for 3 s with its trial data directory.
With --own-backup, the backup is of the live store. With --control, kv6 stays stopped.
"""

import shutil
import sys
import time

from launcher import Deployment, require_success
from lib.scenario import check_condition, exit_with_result

with Deployment("kv1", "kv2", "kv3") as store, Deployment("kv4", "kv5", "kv6") as trial:
    store.start_store()
    backup = store.directory + "/backup"
    require_success(store.run_admin("backup", backup))
    if "--own-backup" not in sys.argv:
        store.kill_nodes(*store.members)
        for member in store.members:
            shutil.rmtree(member["data_dir"])
        store.start_nodes(*store.members)
        require_success(store.run_admin("restore", backup))

    text = store.read_cluster_file()
    for node, spare in zip(store.members + store.brokers, trial.members + trial.brokers, strict=True):
        text = text.replace(f'"{node["name"]}"', f'"{spare["name"]}"').replace(node["address"], spare["address"])
    trial.replace_cluster_file(store.directory + "/trial.toml", text)
    require_success(trial.run_admin("cert", "issue", "kv4", "kv5", "kv6"))
    trial.start_nodes(*trial.members, *trial.brokers)
    status, output = trial.run_admin("restore", backup)
    check_condition(status == 2 and "--stopped kv1,kv2,kv3" in output, f"restore exited with status {status}: {output}")
    require_success(trial.run_admin("restore", backup, "--stopped", "kv1,kv2,kv3"))
    trial.wait_for_members(20)
    trial.kill_nodes(*trial.members, *trial.brokers)

    for spare, removed in zip(trial.members[:2], store.members[:2], strict=True):
        store.members.append(store.describe_member(spare["name"], spare["address"]))
        entry = f'\n[[members]]\nname = "{spare["name"]}"\naddress = "{spare["address"]}"\n'
        store.replace_cluster_file(store.cluster_file, store.read_cluster_file() + entry)
        store.start_nodes(store.members[-1])
        require_success(store.run_admin("member", "add", spare["name"]))
        require_success(store.run_admin("member", "remove", removed["name"]))
        store.kill_nodes(removed)
    require_success(store.run_client(0, "put", "job/state", "1"))
    if "--control" not in sys.argv:
        trial.start_nodes(trial.members[2])
        time.sleep(3)
        trial.kill_nodes(trial.members[2])
    status, output = store.run_client(0, "put", "job/state", "2", timeout="15s")
    stopped = [member["name"] for member in store.members if "store was replaced" in "".join(store.read_log(member))]
    check_condition(
        status == 0 and not stopped,
        f"the trial restore on the non-member kv6 stopped {stopped}, and put exited with status {status}: {output}",
    )
exit_with_result("the live store served")
