"""A TTL that a revoked user set under release 0.3.0 must delete nothing that is written after the upgrade.

The first user sets a TTL, and its prefix passes to the second user, who appends to the key before the upgrade. An
append after the upgrade must stay, or be refused with the remedy.
"""

import os

from launcher import Cluster, wait_until
from lib.releases import get_release_path, require_members, upgrade_nodes
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.users import require_admin, run_as_user

FIRST_USER, SECOND_USER, FULL_ACCESS_USER = 218001, 218002, 0
TTL_SECONDS = 15
LOG_KEYS = {SECOND_USER: "job/1/log", FULL_ACCESS_USER: "job/1/audit"}

with Cluster("--brokers", "1", executable=get_release_path("0.3.0")) as cluster:

    def require_user_success(user: int, *arguments: str) -> str:
        status, output = run_as_user(cluster, user, 0, *arguments)
        if status:
            abort_scenario(f"{arguments} exited with status {status}: {output}")
        return output

    for directory in (cluster.scratch_directory, cluster.directory):
        os.chmod(directory, 0o755)
    require_admin(cluster, "grant", FIRST_USER, "job/1/")
    for key in (*LOG_KEYS.values(), "job/1/clock"):
        require_user_success(FIRST_USER, "put", key, "first", "--ttl", f"{TTL_SECONDS}s")
    require_admin(cluster, "revoke", FIRST_USER, "job/1/")
    require_admin(cluster, "grant", SECOND_USER, "job/1/")
    for user, key in LOG_KEYS.items():
        require_user_success(user, "append", key, ",")
    upgrade_nodes(cluster, *cluster.members, *cluster.brokers)
    require_members(cluster)
    for user, key in LOG_KEYS.items():
        status, output = run_as_user(cluster, user, 0, "append", key, "second")
        if status:
            check_condition("put or delete the key" in output, f"the append exited with status {status}: {output}")
            check_condition(require_user_success(user, "get", key) == "first,", "the refused append was applied")
            require_user_success(user, "put", key, "first,")
            require_user_success(user, "append", key, "second")
        if require_user_success(user, "get", key) != "first,second":
            abort_scenario("the TTL ended before the append")
    if not wait_until(lambda: cluster.run_client(0, "get", "job/1/clock")[0] == 1, 3 * TTL_SECONDS):
        abort_scenario("job/1/clock did not expire")
    for key in LOG_KEYS.values():
        result = cluster.run_client(0, "get", key, "--latest")
        check_condition(result == (0, "first,second"), f"the earlier user's TTL deleted another user's write: {result}")
exit_with_result("the later writes stayed")
