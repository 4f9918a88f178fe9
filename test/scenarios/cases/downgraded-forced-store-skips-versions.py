"""Release 0.3.0 must refuse a forced store, because it would serve it without skipping the lost versions.

Both founders of a forced recovery are killed before their election, and restart with release 0.3.0.
"""

import shutil
import subprocess
import time

from launcher import ROOTCAST, Deployment, require_success
from lib.releases import get_release_path
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

PREVIOUS = get_release_path("0.3.0")
with Deployment("kv1", "kv2", "kv3", executable=PREVIOUS) as store:
    founders = store.members[:2]

    def commit_key() -> int:
        return int(require_success(store.run_client(0, "put", "job/state", "1", timeout="20s")).split(".")[1])

    store.start_store()
    lost_version = commit_key()
    store.wait_for_members(20)
    store.kill_nodes(*store.members)
    for member in store.members:
        shutil.rmtree(member["witness_dir"])
    store.executable = ROOTCAST
    store.start_nodes(*founders)
    time.sleep(5)
    argv = [store.executable, "member", "force-recover", "--cluster", store.cluster_file]
    command = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and not all(
        any("the member has recovered" in line for line in store.read_log(founder)) for founder in founders
    ):
        pass
    store.kill_nodes(*founders)
    command.kill()
    command.wait()

    store.executable = PREVIOUS
    store.start_nodes(*founders)
    for founder in founders:
        status, message = wait_for_exit(founder["process"], 10), store.read_log(founder)[-1]
        if status != 2 or "newer format" not in message:
            abort_scenario(
                f"release 0.3.0 did not refuse the directory of {founder['name']}: status {status}: {message}"
            )

    store.executable = ROOTCAST
    store.kill_nodes(*store.brokers)
    store.start_nodes(*store.members, *store.brokers)
    first_version = commit_key()
    check_condition(first_version > lost_version + 1, f"the forced store continued at version {first_version}")
    store.kill_nodes(*store.members)
    store.start_nodes(*store.members)
    next_version = commit_key()
    check_condition(next_version == first_version + 1, f"version {next_version} followed {first_version} in one store")
exit_with_result("release 0.3.0 refused the forced store, whose versions have no gap")
