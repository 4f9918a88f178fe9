"""A worker that a dying parent forks gets SIGTERM, also if the job has real values of RLIMIT_RTTIME and RLIMIT_RSS.

With --control, the job has no such limits.
"""

import sys

from launcher import Cluster
from lib.late_worker import check_late_worker
from lib.scenario import exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    limits = [] if "--control" in sys.argv else ["prlimit", "--rttime=200000", "--rss=1073741824"]
    check_late_worker(cluster, limits, [])
exit_with_result("the worker got SIGTERM")
