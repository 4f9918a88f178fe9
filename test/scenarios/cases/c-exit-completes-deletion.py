"""A C program whose lock times out in a broker's restart leaves no contender when it returns from main.

With --control, it closes the client.
"""

import glob
import os
import subprocess
import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    source, program = os.environ["ROOTCAST_SOURCE"] + "/clients/c", cluster.scratch_directory + "/program"
    sources = [sys.argv[0].removesuffix(".py") + "/main.c", *glob.glob(source + "/*.c")]
    subprocess.run(["cc", "-pthread", "-I", source, *sources, "-o", program], check=True)
    cluster.require_success(0, "put", "--sequential", "job/1/lock/", "")
    waiter = cluster.start_process([program, *sys.argv[1:]], env=cluster.build_environment(0))
    assert wait_until(lambda: cluster.require_success(0, "list", "job/1/lock/", "--count") == "2", 10)
    cluster.kill_nodes(*cluster.brokers)
    time.sleep(7)  # The call waits 3 s for the lock, and 2 s for the deletion.
    cluster.start_nodes(*cluster.brokers)
    assert waiter.wait(40) == 0
    key_count = cluster.require_success(0, "list", "job/1/lock/", "--count")
    check_condition(key_count == "1", f"the queue has {key_count} keys after the exit, expected 1")
exit_with_result("only the holder has a key")
