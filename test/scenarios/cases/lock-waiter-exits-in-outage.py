"""`rootcast lock` without --timeout waits through an outage of the members."""

import signal
import time

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "3", "--brokers", "1") as cluster:
    assert wait_until(lambda: cluster.run_client(0, "put", "--sequential", "ready/", "")[0] == 0, 15)
    holder_key = cluster.require_success(0, "put", "--sequential", "locks/backup/", "")
    waiter = cluster.start_client(0, "lock", "locks/backup", "--", "true")
    assert wait_until(lambda: cluster.require_success(0, "list", "locks/", "--count") == "2", 10)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.members[:2])
    time.sleep(19)  # The lease lasts 17 s.
    cluster.signal_nodes(signal.SIGCONT, *cluster.members[:2])
    cluster.require_success(0, "delete", holder_key)
    message = waiter.communicate(timeout=60)[1]
    check_condition(waiter.returncode == 0, f"the waiter exited with status {waiter.returncode}: {message.strip()}")
exit_with_result("the waiter ran its program")
