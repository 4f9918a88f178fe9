"""The ranks of a canceled Slurm job have their grace period, also if slurmd delivers SIGTERM 4 s late.

The checkpoint takes 8 s of Slurm's 30 s, and does not use the store. --control does not pause slurmd.
"""

import signal
import sys
import time

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.slurm import Slurm

PROGRAM = """
import signal, time
signal.signal(signal.SIGTERM, lambda *_: terminations.append(True))
terminations = []
print("ready", flush=True)
while not terminations:
    time.sleep(0.01)
for second in range(1, 9):
    time.sleep(1)
    print(f"checkpoint part {second} of 8", flush=True)
"""

with Cluster("--members", "3", "--brokers", "2") as cluster:
    slurm = Slurm(cluster)
    (slurm.directory / "program.py").write_text(PROGRAM)
    job_id = slurm.submit_job(
        f"srun rootcast exec -n 1 -- /usr/bin/python3 {slurm.directory}/program.py", "--nodelist=node1"
    )
    if not wait_until(lambda: "ready" in slurm.read_output(job_id), 30):
        abort_scenario("the job did not start")
    if "--control" not in sys.argv:
        slurm.nodes[0].send_signal(signal.SIGSTOP)
    slurm.run_command("scancel", job_id)
    time.sleep(4)
    slurm.nodes[0].send_signal(signal.SIGCONT)
    slurm.wait_for_jobs(40)
    part_count = slurm.read_output(job_id).count("checkpoint part")
    check_condition(part_count == 8, f"the launcher killed its rank after part {part_count} of a checkpoint of 8 s")
exit_with_result("the rank wrote its checkpoint")
