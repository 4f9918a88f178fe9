"""Release 0.3.0 must refuse a forced store, because it would serve it without skipping the lost versions.

Both founders of a forced recovery are killed before their election, and restart with release 0.3.0.
"""

import os
import shutil
import subprocess
import time

from lib import deployment
from lib.deployment import Deployment, require_success
from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result, wait_for_exit

PREVIOUS = os.environ["ROOTCAST_PREVIOUS_BINARY"]
FOUNDERS = ("kv1", "kv2")
deployment.ROOTCAST = PREVIOUS
with Deployment(3) as store:

    def commit_key() -> int:
        return int(require_success(store.run_client("b1", "put", "job/state", "1", timeout="20s")).split(".")[1])

    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, *store.brokers)
    lost_version = commit_key()
    store.wait_for_members()
    store.kill_nodes(*store.members)
    for name in store.members:
        shutil.rmtree(f"{store.witness_root}/{name}")
    deployment.ROOTCAST = ROOTCAST
    store.start_nodes(*FOUNDERS)
    time.sleep(5)
    argv = [deployment.ROOTCAST, "member", "force-recover", "--cluster", store.cluster_file]
    command = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and not all(
        any("the member has recovered" in line for line in store.read_log(name)) for name in FOUNDERS
    ):
        pass
    store.kill_nodes(*FOUNDERS)
    command.kill()
    command.wait()

    deployment.ROOTCAST = PREVIOUS
    store.start_nodes(*FOUNDERS)
    for name in FOUNDERS:
        status, message = wait_for_exit(store.processes[name], 10), store.read_log(name)[-1]
        if status != 2 or "newer format" not in message:
            abort_scenario(f"release 0.3.0 did not refuse the directory of {name}: status {status}: {message}")

    deployment.ROOTCAST = ROOTCAST
    store.kill_nodes(*store.brokers)
    store.start_nodes(*store.members, *store.brokers)
    first_version = commit_key()
    check_condition(first_version > lost_version + 1, f"the forced store continued at version {first_version}")
    store.kill_nodes(*store.members)
    store.start_nodes(*store.members)
    next_version = commit_key()
    check_condition(next_version == first_version + 1, f"version {next_version} followed {first_version} in one store")
exit_with_result("release 0.3.0 refused the forced store, whose versions have no gap")
