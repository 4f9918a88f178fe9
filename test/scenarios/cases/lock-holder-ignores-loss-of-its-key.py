"""`rootcast lock` must end its program if the lock passes on while the lease lives.

The holder's program puts a key of another grant under its lease. The grant of the lock's name is then revoked, so the
lock's key expires 9 s later, and the lease goes on.
With --control, the program's key has no lease.
"""

import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result, wait_for_exit
from lib.users import prepare_cluster, require_admin, start_as_user

USER = 2001
OVERLAP_SECONDS = 10
LEASE_FLAG = "" if "--control" in sys.argv else '--lease "$ROOTCAST_LEASE"'
HOLDER_SCRIPT = f"rootcast put job/1/alive yes {LEASE_FLAG} && exec sleep 300"

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    for prefix in ("locks/shared/", "job/1/"):
        require_admin(cluster, "grant", USER, prefix)
    holder = start_as_user(
        cluster, USER, 0, "lock", "locks/shared/backup", "--ttl", "2s", "--", "sh", "-c", HOLDER_SCRIPT
    )
    holder.stdout.readline()
    time.sleep(0.5)
    assert holder.poll() is None, "the first holder did not start"
    require_admin(cluster, "revoke", USER, "locks/shared/")
    next_holder = cluster.start_client(0, "lock", "locks/shared/backup", "--", "echo", "started")
    assert next_holder.stdout.readline() == "started\n"
    check_condition(
        wait_for_exit(holder, OVERLAP_SECONDS) is not None,
        f"the first holder's program still runs {OVERLAP_SECONDS} s after the next holder started",
    )
exit_with_result(f"the first holder exited with status {holder.returncode}")
