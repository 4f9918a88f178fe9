"""Until the feature level rises to 8, a member must be able to return to release 0.9.0.

The store is upgraded from release 0.8.0 to 0.9.0, and rises to level 7. A follower is killed before it has stored
that commit index, and starts with the current release. With --control, it first stores two commits with 0.9.0.
"""

import sys

from launcher import ROOTCAST, Deployment, wait_until
from lib.releases import get_release_path, require_members
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

ATTEMPT_COUNT = 6
PREVIOUS = get_release_path("0.9.0")
for _ in range(ATTEMPT_COUNT):
    with Deployment("kv1", "kv2", "kv3", executable=get_release_path("0.8.0")) as store:

        def has_level_7() -> bool:
            return '"feature_level":7' in store.run_client(0, "status", "--json")[1].replace(" ", "")

        store.start_store()
        store.require_success(0, "put", "job/state", "1")
        store.executable = PREVIOUS
        store.restart_nodes(*store.brokers)
        for member in store.members:
            store.restart_nodes(member)
            require_members(store)
        if not wait_until(has_level_7, 10):
            abort_scenario("the feature level did not rise to 7")
        roles = store.get_roles()
        follower = next(member for member in store.members if roles[member["name"]] == "follower")
        store.kill_nodes(follower)
        if "--control" in sys.argv:
            store.start_nodes(follower)
            require_members(store)
            for value in "23":
                store.require_success(0, "put", "job/state", value)
            store.kill_nodes(follower)
        store.executable = ROOTCAST
        store.start_nodes(follower)
        require_members(store)
        store.require_success(0, "put", "job/state", "4")
        if not has_level_7():
            abort_scenario("the feature level rose beside members of release 0.9.0")
        store.executable = PREVIOUS
        store.restart_nodes(follower)
        status = wait_for_exit(follower["process"], 3)
        if not check_condition(status is None, f"0.9.0 exited with status {status}: {store.read_log(follower)[-1]}"):
            break
exit_with_result("the member returned to release 0.9.0")
