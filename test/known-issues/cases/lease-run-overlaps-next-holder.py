"""The program of `lease run` should have ended by the time that its lease's keys are deleted.

The holder's broker is killed. Its program finishes a step of 3 s at SIGTERM, within the documented 5 s.
With --control the broker stays up, and `lease run` itself gets SIGTERM.
"""

import os
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result, wait_for_exit, wait_until

IS_CONTROL = "--control" in sys.argv
HOLDER_SCRIPT = """rootcast put locks/a first --lease "$ROOTCAST_LEASE" || exit
trap 'sleep 3; touch "$0"; exit' TERM; echo started; sleep 600 & wait"""

with Cluster("--brokers", "2") as cluster:
    result_path = cluster.scratch.name + "/result"
    holder = cluster.start_client(0, "lease", "run", "--timeout", "1s", "--", "bash", "-c", HOLDER_SCRIPT, result_path)
    assert holder.stdout.readline()
    assert holder.stdout.readline() == "started\n"
    time.sleep(0.5)
    if IS_CONTROL:
        holder.terminate()
    else:
        cluster.kill_nodes(cluster.brokers[0])
    assert wait_until(
        lambda: cluster.run_client(1, "txn", input_text="if-absent locks/a\nput locks/a second\n")[0] == 0, 30
    )
    acquisition_time = time.time()
    wait_for_exit(holder, 20)
    overlap_seconds = os.path.getmtime(result_path) - acquisition_time
    check_condition(
        overlap_seconds < 0,
        f"the first holder wrote its result {overlap_seconds:.1f} s after a second holder took locks/a",
    )
exit_with_result(f"the first holder's last write preceded the second holder by {-overlap_seconds:.1f} s")
