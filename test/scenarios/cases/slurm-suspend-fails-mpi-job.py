"""A job under `rootcast exec` continues after `scontrol suspend` and `scontrol resume`, as one without it does.

The suspension lasts 3 times --ttl; with the default, any above 45 s has this effect. --control does not suspend the
job.
"""

import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.slurm import Slurm

with Cluster("--members", "3", "--brokers", "2") as cluster:
    slurm = Slurm(cluster)
    program = "sh -c 'echo ready; for step in 1 2 3 4 5 6 7 8; do sleep 1; done; echo finished'"
    job_id = slurm.submit_job(f'srun rootcast exec -n 1 --ttl 4s -- {program}; echo "status $?"')
    if not wait_until(lambda: "ready" in slurm.read_output(job_id), 30):
        abort_scenario("the job did not start")
    if "--control" not in sys.argv:
        slurm.run_command("scontrol", "suspend", job_id)
        time.sleep(12)
        slurm.run_command("scontrol", "resume", job_id)
    slurm.wait_for_jobs(40)
    output = slurm.read_output(job_id)
    check_condition("finished\nstatus 0" in output, f"the resumed job printed {output!r}")
exit_with_result("the job finished")
