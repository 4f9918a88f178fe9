"""A broker of release 0.3.0 cannot enforce the start of a grant, so members must refuse it.

The broker keeps running while the members are upgraded, and has pinned a snapshot of the first user's job.
"""

import os

from launcher import ROOTCAST, Cluster
from lib.releases import get_release_path, require_members, upgrade_nodes, wait_for_refusal
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.users import require_admin, run_as_user

FIRST_USER, SECOND_USER = 218001, 218002
OLD_BROKER = 1
PREVIOUS = get_release_path("0.3.0")

with Cluster("--brokers", "2", executable=PREVIOUS) as cluster:
    for directory in (cluster.scratch_directory, cluster.directory):
        os.chmod(directory, 0o755)
    require_admin(cluster, "grant", FIRST_USER, "job/1/")
    token = run_as_user(cluster, FIRST_USER, OLD_BROKER, "put", "job/1/secret", "value of the first job")[1]
    exact_read = ("get", "job/1/secret", "--at", token, "--timeout", "2s")
    if run_as_user(cluster, FIRST_USER, OLD_BROKER, *exact_read)[0]:
        abort_scenario("the first user could not pin its snapshot")

    upgrade_nodes(cluster, *cluster.members, cluster.brokers[0])
    require_members(cluster)
    require_admin(cluster, "job", "end", "job/1/")
    require_admin(cluster, "job", "start", "job/1/", "--user", SECOND_USER)
    check_condition(wait_for_refusal(cluster, cluster.members[0], "broker2"), "member1 did not log the upgrade step")
    for binary, broker in ((PREVIOUS, OLD_BROKER), (ROOTCAST, OLD_BROKER), (ROOTCAST, 0)):
        cluster.executable = binary
        status, output = run_as_user(cluster, SECOND_USER, broker, *exact_read)
        check_condition(status != 0, f"the second user read a value from before its grant: {output}")
    cluster.executable = PREVIOUS
    status, output = cluster.run_client(OLD_BROKER, "put", "job/2/probe", "1", timeout="2s")
    check_condition(status != 0, f"the members accepted a write through the broker of release 0.3.0: {output}")
exit_with_result("the broker was refused, and revealed nothing")
