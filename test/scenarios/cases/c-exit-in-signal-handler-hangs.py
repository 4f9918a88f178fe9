"""A C program whose SIGTERM handler calls exit ends, as it does with the library of release 0.9.0.

The program checks its lease in a loop. With --control, its handler calls _exit.
"""

import glob
import os
import random
import subprocess
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result, wait_for_exit

RUN_COUNT, MAX_HANG_COUNT = 1500, 2

with Cluster("--members", "1", "--brokers", "1") as cluster:
    source, program = os.environ["ROOTCAST_SOURCE"] + "/clients/c", cluster.scratch_directory + "/program"
    sources = [sys.argv[0].removesuffix(".py") + "/main.c", *glob.glob(source + "/*.c")]
    subprocess.run(["cc", "-O2", "-pthread", "-I", source, *sources, "-o", program], check=True)
    run_count = hang_count = 0
    while run_count < RUN_COUNT and hang_count < MAX_HANG_COUNT:
        run_count += 1
        with subprocess.Popen(
            [program, *sys.argv[1:]], env=cluster.build_environment(0), stdout=subprocess.PIPE
        ) as rank:
            assert rank.stdout.readline() == b"started\n"
            time.sleep(random.uniform(0, 0.003))
            rank.terminate()
            hang_count += wait_for_exit(rank, 5) is None
            rank.kill()
    check_condition(hang_count == 0, f"{hang_count} of {run_count} programs still ran 5 s after SIGTERM")
exit_with_result(f"all {run_count} programs exited")
