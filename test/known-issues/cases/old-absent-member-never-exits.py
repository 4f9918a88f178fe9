"""A forced store must refuse an absent member of release 0.3.0 with the upgrade step, and admit it after its upgrade.

Three of five voters are upgraded and force-recovered. kv4 returns upgraded, and then kv5 returns with release 0.3.0.
With --control, kv4 stays down.
"""

import os
import shutil
import sys

from lib import deployment
from lib.deployment import Deployment, require_success
from lib.releases import UPGRADE_STEP
from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result, wait_until

PREVIOUS = os.environ["ROOTCAST_PREVIOUS_BINARY"]
deployment.ROOTCAST = PREVIOUS
with Deployment(5) as store:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, *store.brokers)
    require_success(store.run_client("b1", "put", "job/state", "1", timeout="20s"))
    store.wait_for_members()
    store.kill_nodes(*store.members)
    old_cluster_file = shutil.copy(store.cluster_file, store.directory + "/old.toml")
    for name in store.members:
        shutil.rmtree(f"{store.witness_root}/{name}")
    deployment.ROOTCAST = ROOTCAST
    store.kill_nodes(*store.brokers)
    store.start_nodes("kv1", "kv2", "kv3", *store.brokers)
    if not wait_until(lambda: store.run_admin("member", "force-recover")[0] == 0, 30):
        abort_scenario("force-recover was refused")
    if "--control" not in sys.argv:
        store.start_nodes("kv4")
        if not wait_until(lambda: store.get_roles().get("kv4") == "follower", 20):
            abort_scenario("kv4 did not join the forced store")
    deployment.ROOTCAST = PREVIOUS
    store.cluster_file = old_cluster_file  # The earlier release refuses store_generation.
    store.start_nodes("kv5")
    deployment.ROOTCAST = ROOTCAST
    check_condition(
        wait_until(lambda: any(UPGRADE_STEP in line and "peer=kv5" in line for line in store.read_log("kv1")), 12),
        f"kv1 did not log the refusal of kv5: {store.read_log('kv1')[-1]}",
    )
    check_condition((role := store.get_roles().get("kv5")) != "follower", f"kv5 has role {role} with release 0.3.0")
    store.kill_nodes("kv5")
    store.start_nodes("kv5")
    check_condition(store.wait_for_members(), f"kv5 did not join after its upgrade: {store.get_roles()}")
exit_with_result("kv5 was refused with the upgrade step, and joined after it")
