"""After PATH in rootcast.env is corrected, a job whose epilog Slurm kills loses its grant.

The first job starts while PATH lacks squeue, as at a site that has Slurm under /opt. PrologEpilogTimeout later kills
the epilog of a second job, which ignores SIGTERM. With --control, PATH is correct from the start.
"""

import sys
import time
from pathlib import Path

from launcher import Cluster, require_success, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.slurm import Slurm


def start_job(script: str) -> str:
    job_id = slurm.submit_job(script)
    if not wait_until(lambda: "ready" in slurm.read_output(job_id), 60):
        abort_scenario("a job did not start")
    return job_id


with Cluster("--members", "1", "--brokers", "2") as cluster:
    slurm = Slurm(cluster, "PrologEpilogTimeout=5\n")
    settings_file, program_directory = slurm.directory / "rootcast.env", slurm.directory / "bin"
    settings = settings_file.read_text()
    if "--control" not in sys.argv:
        program_directory.mkdir()
        for program in Path("/usr/bin").iterdir():
            if program.name not in ("squeue", "scontrol"):
                (program_directory / program.name).symlink_to(program)
        settings_file.write_text(f"PATH={program_directory}\n{settings}")
    start_job("echo ready; sleep 300")
    time.sleep(2)
    settings_file.write_text(settings)

    job_id = start_job("trap '' TERM; echo ready; sleep 12")
    slurm.run_command("scancel", job_id)
    if not wait_until(lambda: not slurm.run_command("squeue", "-hj", job_id), 60):
        abort_scenario("the canceled job did not end")
    start_job("echo ready")
    has_ended = wait_until(lambda: f"job/{job_id}/" not in require_success(cluster.run_admin("grants")), 30)
    check_condition(has_ended, f"job {job_id} has its grant 30 s after its end")
exit_with_result("the canceled job lost its grant")
