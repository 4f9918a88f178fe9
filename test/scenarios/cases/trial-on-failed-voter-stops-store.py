"""A trial that reuses one failed voter's machine must not stop the live majority for good.

kv3 is stopped and emptied, and bootstrapped with t1 and t2 under the same CA. The trial runs for 5 s. kv3 then
starts empty, with the live store's file. With --control, kv3 is removed from the live store first, and does not
return.
"""

import sys
import time
from pathlib import Path

from launcher import allocate_address, require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

is_control = "--control" in sys.argv
with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    store.require_success(0, "put", "job/state", "1")
    trial_text, trial_file = store.read_cluster_file(), store.directory + "/trial.toml"
    store.replace_disks(kv3)
    if is_control:
        require_success(store.run_admin("member", "remove", "kv3"))

    trial = [store.describe_member(name, allocate_address()) for name in ("t1", "t2")]
    for live_member, trial_member in zip((kv1, kv2), trial, strict=False):
        trial_text = trial_text.replace(f'"{live_member["name"]}"', f'"{trial_member["name"]}"')
        trial_text = trial_text.replace(live_member["address"], trial_member["address"])
    Path(trial_file).write_text(trial_text)
    require_success(store.run_command("cert", "issue", "t1", "t2", "--cluster", trial_file))
    trial.append(kv3)
    for member in trial:
        member["cluster_file"] = trial_file
        flags = ["--name", member["name"], "--data-dir", member["data_dir"], "--witness-dir", member["witness_dir"]]
        require_success(store.run_command("member", "bootstrap", "--cluster", trial_file, *flags))
    store.start_nodes(*trial)
    time.sleep(5)
    store.replace_disks(*trial)
    if not is_control:
        store.push_cluster_file(kv3)
        store.start_nodes(kv3)

    has_committed = wait_until(lambda: store.run_client(0, "put", "job/state", "2", timeout="2s")[0] == 0, 20)
    print(*[line for line in store.read_log(kv1) if "store was replaced" in line][:1])
    check_condition(has_committed, "after the trial had ended, no put succeeded for 20 s")
exit_with_result("the live store served")
