"""C programs whose locks failed in a broker's restart delete their keys when their SIGTERM handlers call exit.

The programs poll their lease when the signal arrives. With --control, they sleep.
"""

import glob
import os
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
    waiters = [cluster.start_process([program, *sys.argv[1:]], **options) for _ in range(PROGRAM_COUNT)]
    assert wait_until(lambda: count_contenders() == PROGRAM_COUNT, 10)
    cluster.kill_nodes(*cluster.brokers)
    assert all(waiter.stdout.readline() == b"failed\n" for waiter in waiters)
    time.sleep(0.5)
    for waiter in waiters:
        waiter.terminate()
    cluster.start_nodes(*cluster.brokers)
    start_time = time.monotonic()
    assert all(waiter.wait(60) == 0 for waiter in waiters)
    seconds, key_count = time.monotonic() - start_time, count_contenders()
    assert seconds < 25, f"the exits took {seconds:.0f} s, and so waited for their timeout of 30 s"
    check_condition(key_count == 0, f"the exits took {seconds:.0f} s, and left {key_count} contenders")
exit_with_result(f"the exits took {seconds:.0f} s, and left no contender")
