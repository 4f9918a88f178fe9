"""A user's established watches below a full relay go on after a command of that user has run on the relay's node.

Another user's later watches put the first beyond its share. With --control the command runs on a leaf.
"""

import sys

from lib.racks import Rack, build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result, wait_for_exit
from lib.users import prepare_cluster, require_admin, run_as_user

LEAF_USERS = [5001] * 7 + [5002] * 2
WATCH_COUNT = 6500
COMMAND_BROKER_INDEX = 2 if "--control" in sys.argv else 0

with Rack(1 + len(LEAF_USERS)) as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    for user in set(LEAF_USERS):
        require_admin(cluster, "job", "start", f"job/{user}/", "--user", user)
    watchers = []
    for index, user in enumerate(LEAF_USERS, 1):
        watchers.append(start_program(cluster, program, user, index, f"job/{user}/{index}/", WATCH_COUNT))
        assert watchers[-1].stdout.readline() == "ready\n"
    assert wait_for_exit(watchers[0], 2) is None
    assert all(watcher.poll() is None for watcher in watchers)
    for key_index in range(5):
        key = f"job/5001/1/{key_index}/" + "k" * 1000
        run_as_user(cluster, 5001, COMMAND_BROKER_INDEX, "get", "job/5001/absent")
        assert run_as_user(cluster, 5001, 1, "put", key, "changed")[0] == 0
        if wait_for_exit(watchers[0], 1) is not None:
            check_condition(False, f"an established watch of user 5001 ended: {watchers[0].stdout.read().strip()}")
            break
exit_with_result("no established watch ended")
