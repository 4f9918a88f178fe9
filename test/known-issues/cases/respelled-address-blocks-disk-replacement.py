"""A member with a new disk never recovers if the cluster file spells its unchanged address differently than the store
does.

After one membership change, the file says localhost:PORT in place of 127.0.0.1:PORT. With --control, the file is not
edited.
"""

import shutil
import sys

from lib.deployment import Deployment, require_success
from lib.scenario import abort_scenario, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv


with Deployment(3, host="127.0.0.1") as store:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, "b1")
    store.append_member("kv4", host="127.0.0.1", is_learner=True)
    store.start_nodes("kv4")
    require_success(store.run_admin("member", "add", "kv4", "--timeout", "30s"))
    require_success(store.run_client("b1", "put", "job/first", "1"))
    with open(store.cluster_file) as file:
        original_text = file.read()
    if not IS_CONTROL:
        with open(store.cluster_file, "w") as file:
            file.write(original_text.replace('address = "127.0.0.1:', 'address = "localhost:'))
    for name in store.members:
        store.kill_nodes(name)
        store.start_nodes(name)
        if not store.wait_for_members():
            abort_scenario(f"{name} did not rejoin after a restart with its own disk")
    print("after a rolling restart:", store.get_roles())

    store.kill_nodes("kv2")
    shutil.rmtree(store.directory + "/kv2")
    store.start_nodes("kv2")
    if not check_condition(
        store.wait_for_members(20), "kv2 did not recover with an empty data directory in 20 s, with all members running"
    ):
        print("after the disk replacement:", store.get_roles())
        print("last log line of kv2:", store.read_log("kv2")[-1])
        print("member add kv2:", store.run_admin("member", "add", "kv2", "--timeout", "5s"))
        with open(store.cluster_file, "w") as file:
            file.write(original_text)
        store.kill_nodes("kv2")
        store.start_nodes("kv2")
        print("recovers after the edit is reverted:", bool(store.wait_for_members(8)))
exit_with_result("the member recovered with an empty data directory")
