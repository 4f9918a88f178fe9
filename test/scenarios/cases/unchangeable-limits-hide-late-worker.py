"""A worker that a dying parent forks gets SIGTERM, also if the launcher may not change the job's limits.

The launcher lacks CAP_SYS_RESOURCE, as an ordinary user's does, and the rank has another group, as under sg(1). With
--control, the rank keeps the launcher's group.
"""

import sys

from launcher import Cluster
from lib.late_worker import check_late_worker
from lib.scenario import exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    group = [] if "--control" in sys.argv else ["setpriv", "--regid=2001", "--keep-groups"]
    check_late_worker(cluster, ["setpriv", "--bounding-set=-sys_resource"], group)
exit_with_result("the worker got SIGTERM")
