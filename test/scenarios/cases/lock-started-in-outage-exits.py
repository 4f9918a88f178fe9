"""`rootcast lock` must treat an outage at its start like one during its wait.

Two commands start just after two of three members have paused for 12 s. The one without --timeout must wait and run its
program. The one with --timeout 2s must exit with 75.
With --control, both are already queued behind a holder when the outage begins.
"""

import signal
import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

OUTAGE_SECONDS = 12

with Cluster("--members", "3", "--brokers", "1") as cluster:
    assert wait_until(lambda: cluster.run_client(0, "put", "--sequential", "ready/", "")[0] == 0, 15)
    holder_key = cluster.require_success(0, "put", "--sequential", "locks/backup/", "")
    if "--control" not in sys.argv:
        cluster.signal_nodes(signal.SIGSTOP, *cluster.members[:2])
    unlimited_waiter = cluster.start_client(0, "lock", "locks/backup", "--", "true")
    limited_waiter = cluster.start_client(0, "lock", "locks/backup", "--timeout", "2s", "--", "true")
    if "--control" in sys.argv:
        assert wait_until(lambda: cluster.require_success(0, "list", "locks/", "--count") == "3", 2)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.members[:2])
    time.sleep(OUTAGE_SECONDS)
    cluster.signal_nodes(signal.SIGCONT, *cluster.members[:2])
    cluster.require_success(0, "delete", holder_key)
    for description, waiter, expected_status in (("without", unlimited_waiter, 0), ("with", limited_waiter, 75)):
        message = waiter.communicate(timeout=60)[1].strip()[:80]
        check_condition(
            waiter.returncode == expected_status,
            f"lock {description} --timeout exited with status {waiter.returncode}, "
            f"expected {expected_status}: {message}",
        )
exit_with_result("one command waited for the lock, and the other exited with status 75")
