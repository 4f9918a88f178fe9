"""On a broker of release 0.3.0, a new grant reveals a deleted value whose snapshot was pinned there within 1 s."""

import os
import sys

from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002
# An attempt shows nothing if its last three commands take over 1 s.
ATTEMPT_COUNT = 5

with Cluster("--brokers", "1") as cluster:
    prepare_cluster(cluster)
    # The trigger is the broker's release.
    if not IS_CONTROL:
        cluster.brokers[0]["argv"][0] = os.environ["ROOTCAST_PREVIOUS_BINARY"]
    cluster.restart_nodes(cluster.brokers[0])
    for job in range(ATTEMPT_COUNT):
        prefix = f"job/{job}/0/"
        require_admin(cluster, "job", "start", prefix, "--user", FIRST_USER)
        token = run_as_user(cluster, FIRST_USER, 0, "put", prefix + "secret", "value of the first job")[1]
        exact_read = ("get", prefix + "secret", "--at", token)
        run_as_user(cluster, FIRST_USER, 0, *exact_read)
        require_admin(cluster, "job", "end", f"job/{job}/")
        require_admin(cluster, "job", "start", prefix, "--user", SECOND_USER)
        status, output = run_as_user(cluster, SECOND_USER, 0, *exact_read)
        print(f"read at {token} by the second user: status {status}: {output}")
        if not check_condition(status != 0, "the second user read a value from before its grant"):
            break
exit_with_result("the earlier snapshots were refused")
