"""A started job is refused on a lagging broker, because the end of the same user's previous job arrives late."""

import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


# The trigger is that the previous job belongs to the same user.
previous_user = SECOND_USER if IS_CONTROL else FIRST_USER
with Cluster("--brokers", "1", "--announce-delay", "1s") as cluster:
    prepare_cluster(cluster)

    def run_next_job(previous_prefix: str, prefix: str, *command: str) -> None:
        require_admin(cluster, "job", "start", previous_prefix, "--user", previous_user)
        time.sleep(1.5)
        require_admin(cluster, "job", "end", previous_prefix)
        time.sleep(0.15)
        require_admin(cluster, "job", "start", prefix, "--user", FIRST_USER)
        status, output = run_as_user(cluster, FIRST_USER, 0, *command)
        print(f"end {previous_prefix}, start {prefix}, {command[0]}: status {status}: {output}")
        check_condition(
            "permission denied" not in output, f"{command[0]} was refused although job start {prefix} had returned"
        )
        require_admin(cluster, "job", "end", prefix)

    run_next_job("job/1/0/", "job/2/0/", "list", "job/2/0/")
    # From here on the user keeps another grant, and the next job has the same prefix.
    require_admin(cluster, "grant", FIRST_USER, "config/site/", "--read-only")
    run_next_job("job/4/", "job/4/", "get", "job/4/key")
    run_next_job("job/5/", "job/5/", "get", "job/5/key", "--wait", "--timeout", "1s")
    run_next_job("job/6/", "job/6/", "barrier", "job/6/ready", "--rank", 0, "--size", 1)
exit_with_result("every job could use its prefix when job start returned")
