"""A trial restore under names that are not members must not stop the live store.

The live store comes from a restore. The same backup is restored as a trial on the spare machines kv4 to kv6, which
are then stopped. Their copy of the cluster file must first deny the live members. kv4 and kv5 are emptied and rebooted,
and replace kv1 and kv2. kv6 then runs for 3 s with its trial data directory.
With --own-backup, the backup is of the live store. With --control, kv6 stays stopped.
"""

import shutil
import sys
import time

from lib.deployment import Deployment, require_success
from lib.scenario import check_condition, exit_with_result

with Deployment(3) as store, Deployment(3) as trial:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, "b1", "b2")
    store.wait_for_members()
    backup = store.directory + "/backup"
    require_success(store.run_admin("backup", backup))
    if "--own-backup" not in sys.argv:
        store.kill_nodes(*store.members)
        for name in store.members:
            shutil.rmtree(f"{store.directory}/{name}")
        store.start_nodes(*store.members)
        require_success(store.run_admin("restore", backup))

    with open(store.cluster_file) as file:
        text = file.read()
    trial.members = dict(zip(("kv4", "kv5", "kv6"), trial.members.values(), strict=True))
    for name, spare in zip(store.members, trial.members, strict=True):
        text = text.replace(f'"{name}"', f'"{spare}"').replace(store.members[name], trial.members[spare])
    for name in store.brokers:
        text = text.replace(store.brokers[name], trial.brokers[name])
    trial.cluster_file = store.directory + "/trial.toml"
    with open(trial.cluster_file, "w") as file:
        file.write(text)
    for name in trial.members:
        require_success(trial.run_admin("cert", "issue", name))
    trial.start_nodes(*trial.members, "b1", "b2")
    status, output = trial.run_admin("restore", backup)
    check_condition(status == 2 and "--stopped kv1,kv2,kv3" in output, f"restore exited with status {status}: {output}")
    require_success(trial.run_admin("restore", backup, "--stopped", "kv1,kv2,kv3"))
    trial.wait_for_members()
    trial.kill_nodes(*trial.processes)

    for spare, name in (("kv4", "kv1"), ("kv5", "kv2")):
        store.members[spare] = trial.members[spare]
        store.append_to_cluster_file(f'\n[[members]]\nname = "{spare}"\naddress = "{store.members[spare]}"\n')
        store.start_nodes(spare)
        require_success(store.run_admin("member", "add", spare))
        require_success(store.run_admin("member", "remove", name))
        store.kill_nodes(name)
    require_success(store.run_client("b1", "put", "job/state", "1"))
    if "--control" not in sys.argv:
        trial.start_nodes("kv6")
    time.sleep(3)
    trial.kill_nodes("kv6")
    status, output = store.run_client("b1", "put", "job/state", "2", timeout="15s")
    stopped = [name for name in store.members if any("store was replaced" in line for line in store.read_log(name))]
    check_condition(
        status == 0 and not stopped,
        f"the trial restore on the non-member kv6 stopped {stopped}, and put exited with status {status}: {output}",
    )
exit_with_result("the live store served")
