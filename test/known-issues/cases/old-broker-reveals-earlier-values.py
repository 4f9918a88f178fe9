"""On a broker of release 0.3.0, a new grant reveals the deleted values of the prefix's previous user."""

import os
import sys

from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


with Cluster("--brokers", "1") as cluster:
    prepare_cluster(cluster)
    # The trigger is the broker's release.
    if not IS_CONTROL:
        cluster.brokers[0]["argv"][0] = os.environ["ROOTCAST_PREVIOUS_BINARY"]
    cluster.restart_nodes(cluster.brokers[0])
    require_admin(cluster, "job", "start", "job/7/0/", "--user", FIRST_USER)
    token = run_as_user(cluster, FIRST_USER, 0, "put", "job/7/0/secret", "value of the first job")[1]
    require_admin(cluster, "job", "end", "job/7/")
    require_admin(cluster, "job", "start", "job/7/0/", "--user", SECOND_USER)
    status, output = run_as_user(cluster, SECOND_USER, 0, "get", "job/7/0/secret", "--at", token)
    print(f"read at {token} by the second user: status {status}: {output}")
    check_condition(status != 0, "the second user read a value from before its grant")
exit_with_result("the earlier snapshot was refused")
