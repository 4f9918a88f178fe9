"""A Go fence that handles its reply late does not restore a round that a barrier has resolved.

The fence times out, and a blocking barrier resumes it before its pipeline is polled again.
With --control, the pipeline is polled first.
"""

import subprocess
import sys
import tempfile

from launcher import Cluster
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

with tempfile.TemporaryDirectory() as directory, Cluster("--members", "1", "--brokers", "1") as cluster:
    argv = [build_go_program(directory), *sys.argv[1:]]
    prepare_cluster(cluster)
    output = subprocess.check_output(argv, env=cluster.build_environment(0), text=True)
    print(output, end="")
    check_condition("step 2: <nil>" not in output, "rank 0 passed step 2, which rank 1 never entered")
exit_with_result("rank 0 waited in step 2")
