"""A Slurm job that is canceled as it starts leaves no grant and no quota.

There is no fault. --control cancels each job array only once all of its jobs run.
"""

import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.slurm import Slurm

JOB_COUNT, MAX_ROUND_COUNT = 16, 8


def list_job_grants() -> list[str]:
    status, output = cluster.run_admin("grants")
    assert status == 0, output
    return [line.split()[-1] for line in output.splitlines()[1:]]


with Cluster("--members", "3", "--brokers", "2") as cluster:
    slurm = Slurm(cluster)
    for round_index in range(MAX_ROUND_COUNT):
        job_id = slurm.submit_job("sleep 20", f"--array=1-{JOB_COUNT}")
        if "--control" in sys.argv:
            wait_until(lambda: slurm.run_command("squeue", "-ho", "%T").count("RUNNING") == JOB_COUNT, 20)
        else:
            wait_until(lambda: slurm.run_command("squeue", "-ho", "%T").replace("PENDING", "").strip(), 20)
            time.sleep(0.02 * round_index)
        slurm.run_command("scancel", job_id)
        if not slurm.wait_for_jobs(120):
            abort_scenario("the canceled jobs did not leave the queue")
        if not wait_until(lambda: not list_job_grants(), 10):
            break
    killed_count = (slurm.directory / "slurmctld.log").read_text().count("EpilogSlurmctld killed")
    check_condition(
        not list_job_grants(),
        f"after {(round_index + 1) * JOB_COUNT} canceled jobs, squeue is empty and the store has the grants "
        f"{list_job_grants()}; Slurm killed {killed_count} epilogs",
    )
exit_with_result(f"{JOB_COUNT * MAX_ROUND_COUNT} canceled jobs left no grant")
