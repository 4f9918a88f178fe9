"""Every component of a canceled heterogeneous job keeps the job's grant until its processes have ended.

The tasks of all components use the prefix of the first. Here the first component ends at SIGTERM, and the second writes
a checkpoint of 8 s to the store. --control runs the same tasks in an ordinary job.
"""

import sys

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.slurm import Slurm

PROGRAM = """
write_checkpoint() {
  trap "" TERM
  for part in 1 2 3 4 5 6 7 8; do sleep 1; rootcast put "${ROOTCAST_JOB_PREFIX}part/$part" x || exit; done
  echo "checkpoint is complete"
  exit
}
trap write_checkpoint TERM
echo ready
while :; do sleep 0.2; done
"""

with Cluster("--members", "1", "--brokers", "2") as cluster:
    slurm = Slurm(cluster)
    program = slurm.directory / "program.sh"
    program.write_text(PROGRAM)
    worker = "sh -c 'echo ready; exec sleep 300'"
    if "--control" in sys.argv:
        script = f"#SBATCH -N 2\nsrun -N 1 -w node1 {worker} &\nsrun -N 1 -w node2 sh {program}"
    else:
        script = f"#SBATCH -w node1\n#SBATCH hetjob\n#SBATCH -w node2\nsrun {worker} : sh {program}"
    job_id = slurm.submit_job(script)
    if not wait_until(lambda: slurm.read_output(job_id).count("ready") == 2, 60):
        abort_scenario("the job did not start")
    slurm.run_command("scancel", job_id)
    slurm.wait_for_jobs(60)
    output = slurm.read_output(job_id)
    errors = [line for line in output.splitlines() if line.startswith("rootcast:")]
    check_condition("checkpoint is complete" in output, f"the checkpoint failed: {errors}")
exit_with_result("the checkpoint is complete")
