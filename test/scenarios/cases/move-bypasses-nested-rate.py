"""The rate of a grant limits a copy that writes keys under its prefix, also if the copy's destination encloses that
prefix.

With --control the destination is the limited prefix itself.
"""

import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user

SOURCE, DESTINATION = (
    ("team/stage/hot/", "team/live/hot/") if "--control" in sys.argv else ("team/stage/", "team/live/")
)
RATE, DURATION_SECONDS = 2, 5

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "grant", 5001, "team/", "--force")
    require_admin(cluster, "grant", 5001, "team/live/hot/", "--rate", RATE)
    assert run_as_user(cluster, 5001, 0, "put", "team/stage/hot/key", "value")[0] == 0
    commit_count, start_time = 0, time.monotonic()
    while time.monotonic() - start_time < DURATION_SECONDS:
        status, output = run_as_user(cluster, 5001, 0, "copy", SOURCE, DESTINATION, "--overwrite")
        assert status in (0, 75), output
        commit_count += status == 0
    elapsed_seconds = time.monotonic() - start_time
    assert cluster.require_success(0, "get", "team/live/hot/key") == "value"
    check_condition(
        commit_count <= RATE * elapsed_seconds + 3,
        f"{commit_count} commits wrote team/live/hot/key in {elapsed_seconds:.1f} s, under a rate of {RATE} a second",
    )
exit_with_result(f"{commit_count} commits in {elapsed_seconds:.1f} s")
