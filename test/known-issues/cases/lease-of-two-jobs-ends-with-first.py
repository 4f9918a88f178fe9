"""Revoking the grant of one job ends a lease that also holds a key of the user's other job."""

import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import finish_process, prepare_cluster, require_admin, run_as_user, start_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


with Cluster("--brokers", "1") as cluster:
    prepare_cluster(cluster)
    for prefix in ("job/1/0/", "job/2/0/"):
        require_admin(cluster, "grant", FIRST_USER, prefix)
    lease = run_as_user(cluster, FIRST_USER, 0, "lease", "grant", "--ttl", "3s")[1]
    keeper = start_as_user(cluster, FIRST_USER, 0, "lease", "keep-alive", lease)
    # The trigger is the key in job 1.
    for key in ["job/2/0/alive"] + ([] if IS_CONTROL else ["job/1/0/alive"]):
        run_as_user(cluster, FIRST_USER, 0, "put", key, "value", "--lease", lease)
    require_admin(cluster, "revoke", FIRST_USER, "job/1/0/")
    time.sleep(5)
    read = run_as_user(cluster, FIRST_USER, 0, "get", "job/2/0/alive")
    print("keep-alive:", "runs" if keeper.poll() is None else finish_process(keeper), "\nread:", read)
    check_condition(read[0] == 0, "the key of job 2 was deleted")
exit_with_result("the key of job 2 stayed")
