"""A store that returned to release 0.3.0 before its feature level rose must allow a rolling upgrade.

Both founders of a forced recovery are killed before their election, and restart with release 0.3.0.
With --control, release 0.3.0 runs the forced recovery too.
"""

import json
import os
import shutil
import subprocess
import sys
import time

from lib import deployment
from lib.deployment import Deployment, require_success
from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result

PREVIOUS = os.environ["ROOTCAST_PREVIOUS_BINARY"]
FOUNDERS = ("kv1", "kv2")
deployment.ROOTCAST = PREVIOUS
with Deployment(3) as store:

    def commit_key() -> int:
        return int(require_success(store.run_client("b1", "put", "job/state", "1", timeout="20s")).split(".")[1])

    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, *store.brokers)
    commit_key()
    store.wait_for_members()
    store.kill_nodes(*store.members)
    for name in store.members:
        shutil.rmtree(f"{store.witness_root}/{name}")
    deployment.ROOTCAST = PREVIOUS if "--control" in sys.argv else ROOTCAST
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
    store.start_nodes(*store.members)
    if not store.wait_for_members():
        abort_scenario("the feature level had risen, so release 0.3.0 did not serve")
    first_version = commit_key()
    deployment.ROOTCAST = ROOTCAST
    members = json.loads(require_success(store.run_client("b1", "status", "--json")))["members"]
    for member in sorted(members, key=lambda member: member["role"] == "leader"):
        store.kill_nodes(member["name"])
        store.start_nodes(member["name"])
        is_serving = store.wait_for_members(8)
        check_condition(is_serving, f"an upgraded member did not serve: {store.get_roles()}")
    next_version = commit_key()
    check_condition(next_version == first_version + 1, f"version {next_version} followed {first_version} in one store")
exit_with_result("the rolling upgrade kept all members serving, and left no gap in the versions")
