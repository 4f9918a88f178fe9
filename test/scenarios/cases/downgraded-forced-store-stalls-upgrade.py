"""A rolling upgrade from release 0.3.0 must be refused with the upgrade step, which must then work.

An upgraded member neither serves nor disturbs the others. After the upgrade with all nodes stopped, the versions
continue. See downgraded-forced-store-skips-versions for the return of a forced store to that release.
"""

from launcher import Cluster
from lib.releases import get_release_path, require_members, upgrade_nodes, wait_for_refusal
from lib.scenario import check_condition, exit_with_result

with Cluster("--brokers", "1", executable=get_release_path("0.3.0")) as cluster:

    def commit_key() -> int:
        return int(cluster.require_success(0, "put", "job/state", "1").split(".")[1])

    commit_key()
    cluster.wait_for_members()
    first = cluster.members[0]
    upgrade_nodes(cluster, first)
    cluster.executable = get_release_path("0.3.0")
    check_condition(wait_for_refusal(cluster, first, "member[23]"), "member1 did not log the upgrade step")
    last_version = commit_key()
    role = cluster.get_member_statuses().get(first["name"], {}).get("role")
    check_condition(role in ("unreachable", "recovering"), f"the upgraded member has role {role} beside release 0.3.0")

    upgrade_nodes(cluster, *cluster.members, *cluster.brokers)
    require_members(cluster)
    next_version = commit_key()
    check_condition(next_version == last_version + 1, f"version {next_version} followed {last_version} in one store")
exit_with_result("the rolling upgrade was refused, and the stopped one left no gap in the versions")
