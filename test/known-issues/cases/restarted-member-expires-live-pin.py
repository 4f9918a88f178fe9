"""A member that has just restarted reports a pinned snapshot as expired, although another member holds it throughout.

member1 and member2 restart while member3 is paused for 4 s. With --control, member3 is not paused.
"""

import os
import signal
import sys
import threading
import time

from lib.scenario import Cluster, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv

with Cluster("--brokers", "1") as cluster:
    *restarted, holder = cluster.members
    token = cluster.require_success(0, "put", "job/1/config", "old")
    for step in range(20):
        cluster.require_success(0, "put", "job/1/config", str(step))
    exact_read = ("get", "job/1/config", "--at", token)  # Each one renews the pin for 15 s.
    cluster.require_success(0, *exact_read)
    time.sleep(1.5)

    if not IS_CONTROL:
        os.kill(holder["pid"], signal.SIGSTOP)
    resumption = threading.Timer(4, os.kill, (holder["pid"], signal.SIGCONT))
    resumption.start()
    cluster.restart_nodes(*restarted)
    status, output = cluster.run_client(0, *exact_read)
    print(f"during the restart: exit {status}: {output}")
    check_condition(status == 0, "a pin that a running member holds was reported as expired, which is a final error")
    resumption.join()
    time.sleep(1)
    print("5 s after the restart: exit {}: {}".format(*cluster.run_client(0, *exact_read)))
exit_with_result("the read waited for the member that holds the pin")
