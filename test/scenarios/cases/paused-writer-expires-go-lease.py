"""A Go client keeps its lease while another job of its node is suspended in the middle of large commits."""

import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from launcher import Cluster, wait_until
from lib.programs import build_go_program
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

STATUS_BYTES = 500_000
# The control suspends the same job. Its holder's requests are below the 2 KiB that a broker always reads.
HOLDER_STATUS_BYTES = 1000 if "--control" in sys.argv else STATUS_BYTES
RANK_COUNT = 16


def pause_in_commits(writers: list[subprocess.Popen]) -> bool:
    """Suspend the job at a random time. Return whether the broker then postpones a put of STATUS_BYTES."""
    for writer in writers:
        writer.send_signal(signal.SIGCONT)
    time.sleep(random.uniform(0.1, 0.3))
    for writer in writers:
        writer.send_signal(signal.SIGSTOP)
    return wait_for_exit(cluster.start_client(0, "put", "probe", "--file", directory + "/status"), 2) is None


with tempfile.TemporaryDirectory() as directory, Cluster("--members", "3", "--brokers", "1") as cluster:
    program, endpoint = build_go_program(directory), cluster.brokers[0]["endpoint"]
    Path(directory, "status").write_bytes(bytes(STATUS_BYTES))
    assert wait_until(lambda: cluster.run_client(0, "put", "--sequential", "ready/", "")[0] == 0, 15)
    holder = cluster.start_process(
        [program, "hold", endpoint, str(HOLDER_STATUS_BYTES)], stdout=subprocess.PIPE, text=True
    )
    if holder.stdout.readline() != "holding\n":
        abort_scenario("the holder did not get the lock")
    writers = [cluster.start_process([program, "write", endpoint], stdout=subprocess.PIPE) for _ in range(RANK_COUNT)]
    assert all(writer.stdout.readline() for writer in writers)
    is_paused_in_commit = wait_until(lambda: pause_in_commits(writers), 15)
    if wait_for_exit(holder, 14) is not None:
        time.sleep(0.5)
        lock_key_count = cluster.require_success(0, "list", "locks/", "--count")
        check_condition(
            False, f"the holder's lease ended, and its lock has {lock_key_count} keys: {holder.stdout.read().strip()}"
        )
exit_with_result(f"the holder kept its lease; a paused writer delayed other requests: {is_paused_in_commit}")
