"""From feature level 3, a write after a revocation must remove the TTL that the revoked user had set.

Under release 0.3.0, the first user sets a TTL, and its prefix passes to the second user, who appends to the key both
before and after the upgrade. With --control, the prefix changes users after the upgrade.
"""

import json
import os
import sys

from lib import scenario
from lib.scenario import ROOTCAST, Cluster, abort_scenario, check_condition, exit_with_result, wait_until
from lib.users import require_admin, run_as_user

FIRST_USER, SECOND_USER = 218001, 218002
TTL_SECONDS = 15

scenario.ROOTCAST = os.environ["ROOTCAST_PREVIOUS_BINARY"]
with Cluster("--brokers", "1") as cluster:

    def require_user_success(user: int, *arguments: str) -> str:
        status, output = run_as_user(cluster, user, 0, *arguments)
        if status:
            abort_scenario(f"{arguments} exited with status {status}: {output}")
        return output

    def upgrade_cluster() -> None:
        for node in cluster.members + cluster.brokers:
            node["argv"][0] = ROOTCAST
            cluster.restart_nodes(node)
            cluster.wait_for_members(20)
        if not wait_until(lambda: json.loads(cluster.require_success(0, "status", "--json"))["feature_level"] > 2, 15):
            abort_scenario("the feature level did not rise")

    scenario.ROOTCAST = ROOTCAST
    for directory in (cluster.scratch.name, cluster.directory):
        os.chmod(directory, 0o755)
    require_admin(cluster, "grant", FIRST_USER, "job/1/")
    for key in ("job/1/log", "job/1/clock"):
        require_user_success(FIRST_USER, "put", key, "first", "--ttl", f"{TTL_SECONDS}s")
    if "--control" in sys.argv:
        upgrade_cluster()
    require_admin(cluster, "revoke", FIRST_USER, "job/1/")
    require_admin(cluster, "grant", SECOND_USER, "job/1/")
    require_user_success(SECOND_USER, "append", "job/1/log", ",")
    if "--control" not in sys.argv:
        upgrade_cluster()
    require_user_success(SECOND_USER, "append", "job/1/log", "second")
    if require_user_success(SECOND_USER, "get", "job/1/log") != "first,second":
        abort_scenario("the TTL ended before the append")
    if not wait_until(lambda: cluster.run_client(0, "get", "job/1/clock")[0] == 1, 3 * TTL_SECONDS):
        abort_scenario("job/1/clock did not expire")
    result = cluster.run_client(0, "get", "job/1/log", "--latest")
    check_condition(result == (0, "first,second"), f"the earlier user's TTL deleted another user's write: {result}")
exit_with_result("the second user's write stayed")
