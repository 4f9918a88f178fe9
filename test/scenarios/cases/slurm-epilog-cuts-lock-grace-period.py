"""Under Slurm, the programs of `lease run` and `lock` have their --grace-period after SIGTERM, like the ranks of
`exec`.

The checkpoint takes 12 s of Slurm's 30 s, and does not use the store. --control sends SIGTERM with `scancel
--signal`, which starts no epilog.
"""

import sys

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.slurm import Slurm

PROGRAM = """
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
for second in range(1, 13):
    time.sleep(1)
    print(f"checkpoint part {second} of 12", flush=True)
"""
COMMANDS = {"lease run": "lease run", "lock": 'lock "${ROOTCAST_JOB_PREFIX}lock"'}

with Cluster("--members", "3", "--brokers", "2") as cluster:
    slurm = Slurm(cluster)
    (slurm.directory / "program.py").write_text(PROGRAM)
    job_ids = {
        name: slurm.submit_job(
            f"srun rootcast {command} --grace-period 25s -- /usr/bin/python3 {slurm.directory}/program.py"
        )
        for name, command in COMMANDS.items()
    }
    if not wait_until(lambda: all("ready" in slurm.read_output(job_id) for job_id in job_ids.values()), 30):
        abort_scenario("the jobs did not start")
    slurm.run_command("scancel", *["--signal=TERM"] * ("--control" in sys.argv), *job_ids.values())
    slurm.wait_for_jobs(40)
    for name, job_id in job_ids.items():
        part_count = slurm.read_output(job_id).count("checkpoint part")
        check_condition(
            part_count == 12, f"`{name} --grace-period 25s` killed its program {part_count} s into a checkpoint of 12 s"
        )
exit_with_result("both programs wrote their checkpoints")
