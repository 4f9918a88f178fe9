"""The "member add" of release 0.9.0 must work during a rolling upgrade.

kv1 is upgraded, and kv2 leads with release 0.9.0, as in the manual's order. kv3 is removed, emptied and added again.
With --control, kv1 stays on release 0.9.0.
"""

import shutil
import sys
import time

from launcher import ROOTCAST, Deployment, require_success
from lib.releases import get_release_path, require_members
from lib.scenario import check_condition, exit_with_result

# The command fails only if one of its requests reaches kv1.
ATTEMPT_COUNT = 12
PREVIOUS = get_release_path("0.9.0")
with Deployment("kv1", "kv2", "kv3", executable=PREVIOUS) as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    store.executable = PREVIOUS if "--control" in sys.argv else ROOTCAST
    store.restart_nodes(kv1)
    store.executable = PREVIOUS
    require_members(store)
    require_success(store.run_admin("member", "transfer-leader", "kv2"))
    for _ in range(ATTEMPT_COUNT):
        require_success(store.run_admin("member", "remove", "kv3"))
        store.kill_nodes(kv3)
        shutil.rmtree(kv3["data_dir"])
        store.start_nodes(kv3)
        time.sleep(1)
        status, output = store.run_admin("member", "add", "kv3", timeout="20s")
        if not check_condition(status == 0, f"member add exited with status {status}: {output}; {store.get_roles()}"):
            break
exit_with_result("member add made kv3 a voter")
