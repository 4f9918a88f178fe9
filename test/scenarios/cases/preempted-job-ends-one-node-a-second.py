"""The launchers of a preempted job must exit soon after its last rank, whatever the number of nodes.

The job has 32 nodes with one rank each. Rank 0 has finished its work and waits in a PMI barrier, as in MPI_Finalize.
Every launcher gets SIGTERM, of which every rank dies at once.
With --control, rank 0 still works like the others.
"""

import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

NODE_COUNT = 32
MAX_SECONDS = 8
FINISHED_RANK = -1 if "--control" in sys.argv else 0
RANK_SCRIPT = f"""
echo 'cmd=init pmi_version=1 pmi_subversion=1' >&3; read response <&3
echo cmd=barrier_in >&3; read response <&3
if [ "$PMI_RANK" = {FINISHED_RANK} ]; then echo cmd=barrier_in >&3; fi
echo ready
exec sleep 300
"""

with Cluster("--members", "1", "--brokers", "2") as cluster:
    flags = ["-n", str(NODE_COUNT), "--prefix", "job/1/0/", "--ranks-per-node", "1", "--pmix-helper="]
    launchers = [
        cluster.start_client(index % 2, "exec", *flags, "--node-index", str(index), "--", "sh", "-c", RANK_SCRIPT)
        for index in range(NODE_COUNT)
    ]
    for launcher in launchers:
        assert launcher.stdout.readline() == "ready\n"
    time.sleep(0.5)
    start_time = time.monotonic()
    for launcher in launchers:
        launcher.terminate()

    def count_running_launchers() -> int:
        return sum(launcher.poll() is None for launcher in launchers)

    wait_until(lambda: count_running_launchers() == 0, MAX_SECONDS)
    late_count = count_running_launchers()
    wait_until(lambda: count_running_launchers() == 0, 45)
    summary = f"{late_count} of {NODE_COUNT} launchers still ran {MAX_SECONDS} s after SIGTERM"
    summary += f", and the last exited after {time.monotonic() - start_time:.1f} s"
    check_condition(late_count == 0, summary)
    check_condition(all(launcher.returncode == 2 for launcher in launchers), "a launcher did not exit with status 2")
exit_with_result(summary)
