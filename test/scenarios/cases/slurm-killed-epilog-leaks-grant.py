"""A job that has left its nodes loses its grant, also if Slurm kills its epilog, or runs that before the prolog.

Running and suspended jobs, the other tasks of an array, and a job that Slurm has not started keep theirs. With
--control, the scripts run undisturbed.
"""

import sys

from launcher import Cluster, require_success, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.slurm import Slurm


def list_grants() -> set[str]:
    return {line.split()[-1] for line in require_success(cluster.run_admin("grants")).splitlines()[1:]}


def check_grants(expected_grants: set[str], event: str) -> None:
    is_equal = wait_until(lambda: list_grants() == expected_grants, 40)
    check_condition(is_equal, f"after {event}, the store has the grants {list_grants()}: expected {expected_grants}")


def prepend_command(script_name: str, command: str) -> None:
    """Make a script run command first, for the jobs that are named after it."""
    path = slurm.directory / script_name
    line = f'if [ "$SLURM_JOB_NAME" = {script_name} ]; then {command}; fi\n'
    if "--control" not in sys.argv:
        path.write_text(path.read_text().replace("set -eu\n", "set -eu\n" + line))


with Cluster("--members", "1", "--brokers", "2") as cluster:
    slurm = Slurm(cluster)
    gate = slurm.directory / "gate"
    prepend_command("epilog", "kill -KILL $$")
    prepend_command("prolog", f"until [ -e {gate} ]; do /bin/sleep 0.1; done")
    require_success(cluster.run_admin("job", "start", "job/900/0/", "--user", "1"))
    array_id = slurm.submit_job("sleep 300", "--array=1-2")
    suspended_id = slurm.submit_job("sleep 300")
    canceled_id, held_id = (slurm.submit_job("sleep 300", "--job-name=epilog", "--requeue") for _ in range(2))
    if not wait_until(lambda: slurm.run_command("squeue", "-ho", "%T").split() == ["RUNNING"] * 5, 60):
        abort_scenario("the jobs did not start")
    expected_grants = list_grants() - {f"job/{job_id}/0/" for job_id in (array_id, canceled_id, held_id)}
    slurm.run_command("scontrol", "suspend", suspended_id)
    slurm.run_command("scontrol", "requeuehold", held_id)
    # The last task of an array has the array's ID.
    slurm.run_command("scancel", canceled_id, f"{array_id}_2")
    check_grants(expected_grants, "two killed epilogs")

    late_id = slurm.submit_job("sleep 300", "--job-name=prolog", "--requeue")
    if not wait_until(lambda: slurm.run_command("squeue", "-hj", late_id, "-o", "%N"), 60):
        abort_scenario("the job got no node")
    slurm.run_command("scontrol", "requeuehold", late_id)
    is_pending = wait_until(lambda: slurm.run_command("squeue", "-hj", late_id, "-o", "%T") == "PENDING", 40)
    check_condition(is_pending, "the epilog of the requeued job did not exit")
    gate.touch()
    if "--control" not in sys.argv and not wait_until(lambda: f"job/{late_id}/0/" in list_grants(), 30):
        abort_scenario("the late prolog started no job")
    check_grants(expected_grants, "a prolog that followed its epilog")
exit_with_result("only the jobs without nodes lost their grants")
