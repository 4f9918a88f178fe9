"""A C program that returns 0 from main while a thread waits for a lock exits with 0, as with release 0.9.0.

The thread calls exit(1) if its call fails. With --control, it waits for a key instead.
"""

import glob
import os
import subprocess
import sys

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

RUN_COUNT = 10

with Cluster("--members", "1", "--brokers", "1") as cluster:
    source, program = os.environ["ROOTCAST_SOURCE"] + "/clients/c", cluster.scratch_directory + "/program"
    sources = [sys.argv[0].removesuffix(".py") + "/main.c", *glob.glob(source + "/*.c")]
    subprocess.run(["cc", "-pthread", "-I", source, *sources, "-o", program], check=True)
    holder = cluster.start_client(0, "lock", "job/1/lock", "--", "sh", "-c", "echo started; exec sleep 60")
    assert holder.stdout.readline() == "started\n"
    environment = cluster.build_environment(0)
    statuses = [subprocess.call([program, *sys.argv[1:]], env=environment, timeout=20) for _ in range(RUN_COUNT)]
    check_condition(not any(statuses), f"main returned 0, and the programs exited with {statuses}")
exit_with_result(f"all {RUN_COUNT} programs exited with 0")
