"""After a canceled Go fence, the session's next call gets the outcome of the fence's round (docs/barriers.md).

The next call starts after the cancellation, and before the fence's callback. With --control it starts after that.
"""

import subprocess
import sys
import tempfile

from launcher import Cluster
from lib.programs import build_go_program
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.users import prepare_cluster

FLAGS = ("--members", "1", "--brokers", "1", "--link-delay", "300ms")

with tempfile.TemporaryDirectory() as directory, Cluster(*FLAGS) as cluster:
    program = build_go_program(directory)
    prepare_cluster(cluster)
    command = ("barrier", "job/1/step", "--rank=1", "--size=2")
    first_step = cluster.start_client(0, *command)
    cluster.require_success(0, "put", "job/1/address/1", "")
    environment = cluster.build_environment(0)
    rank_0 = cluster.start_process([program, *sys.argv[1:]], env=environment, stdout=subprocess.PIPE, text=True)
    first_token = first_step.communicate(timeout=10)[0].strip()
    status, second_token = cluster.run_client(0, *command, timeout="3s")
    output = rank_0.communicate(timeout=10)[0]
    print(output, end="")
    if not first_token or "fence: outcome unknown" not in output:
        abort_scenario("the fence was not canceled after its round")
    check_condition(status, f"rank 1 passed step 2 at {second_token}, which rank 0 never entered")
    check_condition(f"barrier: {first_token}" in output, f"rank 0 did not get the token {first_token} of step 1")
exit_with_result("the barrier resumed the fence's round")
