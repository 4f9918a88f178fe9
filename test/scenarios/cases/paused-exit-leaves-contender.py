"""C programs whose locks failed in a broker's restart delete their keys, also if they are paused during their exits.

With --control, they are not paused.
"""

import glob
import os
import signal
import subprocess
import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

PROGRAM_COUNT = 48


def count_contenders() -> int:
    return int(cluster.require_success(0, "list", "job/1/lock/", "--count")) - 1


with Cluster("--members", "1", "--brokers", "1") as cluster:
    source, program = os.environ["ROOTCAST_SOURCE"] + "/clients/c", cluster.scratch_directory + "/program"
    sources = [sys.argv[0].removesuffix(".py") + "/main.c", *glob.glob(source + "/*.c")]
    subprocess.run(["cc", "-pthread", "-I", source, *sources, "-o", program], check=True)
    cluster.require_success(0, "put", "--sequential", "job/1/lock/", "")
    lease = cluster.require_success(0, "lease", "grant", "--ttl=1h")
    options = {"env": {**cluster.build_environment(0), "ROOTCAST_LEASE": lease}, "stdout": subprocess.PIPE}
    waiters = [cluster.start_process([program], **options) for _ in range(PROGRAM_COUNT)]
    assert wait_until(lambda: count_contenders() == PROGRAM_COUNT, 10)
    cluster.kill_nodes(*cluster.brokers)
    assert all(waiter.stdout.readline() == b"failed\n" for waiter in waiters)
    for signal_number in [signal.SIGCONT if "--control" in sys.argv else signal.SIGSTOP, signal.SIGCONT] * 5:
        time.sleep(1.2)
        for waiter in waiters:
            waiter.send_signal(signal_number)
    cluster.start_nodes(*cluster.brokers)
    assert all(waiter.wait(60) == 0 for waiter in waiters)
    key_count = count_contenders()
    check_condition(key_count == 0, f"the exits left {key_count} contenders")
exit_with_result("the exits left no contender")
