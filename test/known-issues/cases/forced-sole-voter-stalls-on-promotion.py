"""One "member force-recover" must resume a sole voter whose log ends with a promotion.

Both machines lose power just as "member add" promotes kv2. With --control, kv2 is added as a learner.
"""

import shutil
import subprocess
import sys
import time

from lib.deployment import Deployment, require_success
from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result

is_control = "--control" in sys.argv
with Deployment(1) as store:
    store.bootstrap_members("kv1")
    store.start_nodes("kv1", "b1", "b2")
    require_success(store.run_client("b1", "put", "job/state", "1", timeout="20s"))
    store.append_member("kv2", is_learner=is_control)
    store.start_nodes("kv2")
    argv = [ROOTCAST, "member", "add", "kv2", "--cluster", store.cluster_file, "--timeout", "20s"]
    addition = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while addition.poll() is None and not any('voters="[kv1 kv2]"' in line for line in store.read_log("kv1")):
        pass
    for process in (store.processes["kv1"], store.processes["kv2"], addition):
        process.kill()
    addition.wait()
    store.kill_nodes(*store.members)
    for name in store.members:
        shutil.rmtree(f"{store.witness_root}/{name}")
    store.start_nodes(*store.members)
    time.sleep(6)
    if store.get_roles():
        abort_scenario("the commit index of the promotion was durable, so the store recovered without a command")
    status, output = store.run_admin("member", "force-recover", "--timeout", "20s")
    check_condition(status == 0, f"with both members running, force-recover exited with status {status}: {output}")
exit_with_result("the forced store served")
