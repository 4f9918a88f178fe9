"""After a canceled Go allgather, the session's next call gets the values of the same round (docs/barriers.md).

The next call starts after the cancellation, and before the first call's callback. With --control it starts after that.
"""

import subprocess
import sys
import tempfile

from launcher import Cluster
from lib.programs import build_go_program
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.users import prepare_cluster

FLAGS = ("--members", "1", "--brokers", "2", "--link-delay", "300ms")

with tempfile.TemporaryDirectory() as directory, Cluster(*FLAGS) as cluster:
    program = build_go_program(directory)
    prepare_cluster(cluster)
    command = ("allgather", "job/1/step", "--rank=1", "--size=2")
    first_step = cluster.start_client(1, *command, "rank1-step1")
    for _ in range(3):
        cluster.require_success(1, "put", "job/1/address/1", "")
    environment = cluster.build_environment(0)
    rank_0 = cluster.start_process([program, *sys.argv[1:]], env=environment, stdout=subprocess.PIPE, text=True)
    first_step.communicate(timeout=10)
    status, second_values = cluster.run_client(1, *command, "rank1-step2", timeout="4s")
    output = rank_0.communicate(timeout=20)[0]
    print(output, end="")
    if first_step.returncode or "first: [] " not in output:
        abort_scenario("the allgather was not canceled after its round")
    check_condition(status, f"rank 1 passed step 2 with {second_values.split()}, which rank 0 never entered")
    check_condition("repeat: [rank0-step1 rank1-step1]" in output, "rank 0 did not get the values of step 1")
exit_with_result("the repeated call got the values of its round")
