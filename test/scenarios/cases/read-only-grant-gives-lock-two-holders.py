"""`rootcast lock` ends its program before the next holder starts, also if the lock's grant becomes read-only.

The holder's program has a key of another grant under its lease, so the lease outlives the lock's key. The holder's
broker is paused for 2.5 s around the key's expiry, which --ttl allows. With --control, the grant is revoked.
"""

import signal
import sys
import time
from pathlib import Path

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result, wait_for_exit
from lib.users import prepare_cluster, require_admin, start_as_user

USER = 2001
HOLDER_SCRIPT = 'rootcast put job/1/alive yes --lease "$ROOTCAST_LEASE" >/dev/null && echo $$ && exec sleep 300'

with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    for prefix in ("locks/shared/", "job/1/"):
        require_admin(cluster, "grant", USER, prefix)
    holder = start_as_user(
        cluster, USER, 0, "lock", "locks/shared/backup", "--ttl", "9s", "--", "sh", "-c", HOLDER_SCRIPT
    )
    program = Path("/proc", str(int(holder.stdout.readline())))
    start_time = time.monotonic()
    if "--control" in sys.argv:
        require_admin(cluster, "revoke", USER, "locks/shared/")
    else:
        require_admin(cluster, "grant", USER, "locks/shared/", "--read-only")
    next_holder = cluster.start_client(1, "lock", "locks/shared/backup", "--", "echo", "started")
    # The key expires 16 s after the lease's grant.
    time.sleep(start_time + 15 - time.monotonic())
    cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[0])
    assert next_holder.stdout.readline() == "started\n"
    time.sleep(1.5)
    check_condition(not program.exists(), "the first holder's program still runs 1.5 s after the next holder started")
    cluster.signal_nodes(signal.SIGCONT, cluster.brokers[0])
    wait_for_exit(holder, 10)
exit_with_result("the first holder's program ended first")
