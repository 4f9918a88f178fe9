"""Under a rate of 5,000 commits a second, a serial caller with a timeout of 60 ms succeeds beside ten busy brokers of
its user.

An equal share of the 11 brokers is 450 commits a second. With --control, one broker is busy, which also uses the
whole rate.
"""

import subprocess
import sys

from launcher import Cluster
from lib.programs import build_go_program
from lib.releases import wait_for_feature_level
from lib.scenario import check_condition, exit_with_result
from lib.users import require_admin

USER = 1001

with Cluster("--members", "3", "--brokers", "11") as cluster:
    program = build_go_program(cluster.scratch_directory)
    wait_for_feature_level(cluster)
    require_admin(cluster, "grant", USER, "job/1/", "--rate", 5000)
    serial_endpoint, *busy_endpoints = (broker["endpoint"] for broker in cluster.brokers)
    argv = [
        program,
        str(USER),
        serial_endpoint,
        ",".join(busy_endpoints[:1] if "--control" in sys.argv else busy_endpoints),
    ]
    success_count, failure_count, last_error = (
        subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True).stdout.strip().split(" ", 2)
    )
    summary = f"in 6 s, {success_count} serial puts succeeded and {failure_count} failed; last error: {last_error}"
    check_condition(int(failure_count) * 10 < int(success_count), summary)
exit_with_result(summary)
