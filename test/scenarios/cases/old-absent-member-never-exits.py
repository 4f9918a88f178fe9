"""A forced store must refuse an absent member of release 0.3.0 with the upgrade step, and admit it after its upgrade.

Three of five voters are upgraded and force-recovered. kv4 returns upgraded, and then kv5 returns with release 0.3.0.
With --control, kv4 stays down.
"""

import shutil
import sys

from launcher import ROOTCAST, Deployment, require_success, wait_until
from lib.releases import UPGRADE_STEP, get_release_path
from lib.scenario import abort_scenario, check_condition, exit_with_result

PREVIOUS = get_release_path("0.3.0")
with Deployment("kv1", "kv2", "kv3", "kv4", "kv5", executable=PREVIOUS) as store:
    kv1, kv2, kv3, kv4, kv5 = store.members
    store.start_store()
    require_success(store.run_client(0, "put", "job/state", "1", timeout="20s"))
    store.wait_for_members(20)
    store.kill_nodes(*store.members)
    old_cluster_file = shutil.copy(store.cluster_file, store.directory + "/old.toml")
    for member in store.members:
        shutil.rmtree(member["witness_dir"])
    store.executable = ROOTCAST
    store.kill_nodes(*store.brokers)
    store.start_nodes(kv1, kv2, kv3, *store.brokers)
    if not wait_until(lambda: store.run_admin("member", "force-recover")[0] == 0, 30):
        abort_scenario("force-recover was refused")
    if "--control" not in sys.argv:
        store.start_nodes(kv4)
        if not wait_until(lambda: store.get_roles().get("kv4") == "follower", 20):
            abort_scenario("kv4 did not join the forced store")
    store.executable = PREVIOUS
    store.cluster_file = old_cluster_file  # The earlier release refuses store_generation.
    store.start_nodes(kv5)
    store.executable = ROOTCAST
    check_condition(
        wait_until(lambda: any(UPGRADE_STEP in line and "peer=kv5" in line for line in store.read_log(kv1)), 12),
        f"kv1 did not log the refusal of kv5: {store.read_log(kv1)[-1]}",
    )
    check_condition((role := store.get_roles().get("kv5")) != "follower", f"kv5 has role {role} with release 0.3.0")
    store.kill_nodes(kv5)
    store.start_nodes(kv5)
    check_condition(store.wait_for_members(20), f"kv5 did not join after its upgrade: {store.get_roles()}")
exit_with_result("kv5 was refused with the upgrade step, and joined after it")
