"""A write whose result cannot be printed must not look like a refused one, and a completed barrier must be resumable.

Standard output is /dev/full. With --control it is /dev/null.
"""

import subprocess
import sys

from lib.scenario import Cluster, check_condition, exit_with_result

OUTPUT_PATH = "/dev/null" if "--control" in sys.argv else "/dev/full"

with Cluster("--brokers", "2") as cluster, open(OUTPUT_PATH, "w") as output:
    addition = cluster.start_client(0, "add", "job/1/count", "1", stdout=output)
    message = addition.communicate()[1].strip()
    counter = cluster.run_client(0, "get", "job/1/count")[1]
    check_condition(
        addition.returncode in (0, 3) or "succeeded" in message or counter != "1",
        f"add exited with status {addition.returncode} and {message!r}, but the counter is {counter}",
    )

    barrier_arguments = ["barrier", "job/1/ready", "--size", "2", "--rank"]
    session_arguments = ["--session", cluster.scratch.name + "/session"]
    rank_zero = cluster.start_client(
        0, *barrier_arguments, "0", *session_arguments, stdout=output, stderr=subprocess.DEVNULL
    )
    cluster.require_success(1, *barrier_arguments, "1")
    if rank_zero.wait():
        status, message = cluster.run_client(0, *barrier_arguments, "0", *session_arguments, timeout="3s")
        check_condition(
            status == 0,
            f"barrier exited with status {rank_zero.returncode} although its round completed, "
            f"and its rerun with the session file joined the next round: {message!r}",
        )
exit_with_result("the statuses matched the effects")
