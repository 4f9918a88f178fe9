"""An absent member of release 0.3.0 must join a forced store, or exit with status 2.

Three of five voters are upgraded and force-recovered. kv4 returns upgraded, and then kv5 returns with release 0.3.0.
With --control, kv4 stays down.
"""

import os
import shutil
import sys

from lib import deployment
from lib.deployment import Deployment, require_success
from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result, wait_until

PREVIOUS = os.environ["ROOTCAST_PREVIOUS_BINARY"]
deployment.ROOTCAST = PREVIOUS
with Deployment(5) as store:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, *store.brokers)
    require_success(store.run_client("b1", "put", "job/state", "1", timeout="20s"))
    store.wait_for_members()
    store.kill_nodes(*store.members)
    for name in store.members:
        shutil.rmtree(f"{store.witness_root}/{name}")
    deployment.ROOTCAST = ROOTCAST
    store.start_nodes("kv1", "kv2", "kv3")
    if not wait_until(lambda: store.run_admin("member", "force-recover")[0] == 0, 30):
        abort_scenario("force-recover was refused")
    if "--control" not in sys.argv:
        store.start_nodes("kv4")
        if not wait_until(lambda: store.get_roles().get("kv4") == "follower", 20):
            abort_scenario("kv4 did not join the forced store")
    deployment.ROOTCAST = PREVIOUS
    store.start_nodes("kv5")
    deployment.ROOTCAST = ROOTCAST
    check_condition(
        wait_until(lambda: store.processes["kv5"].poll() == 2 or store.get_roles().get("kv5") == "follower", 12),
        f"kv5 neither joined nor exited, and logged {len(store.read_log('kv5'))} lines: {store.read_log('kv5')[-1]}",
    )
exit_with_result("kv5 joined, or exited with status 2")
