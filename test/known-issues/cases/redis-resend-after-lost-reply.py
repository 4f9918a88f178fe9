"""A write must not be applied twice if go-redis loses its pipeline's replies to a ReadTimeout of 0.5 s.

With --control, the pipeline ends within the client's ReadTimeout.
"""

import subprocess
import sys
import tempfile

from lib.programs import build_go_program
from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

PAIR_COUNT = 1 if "--control" in sys.argv else 50_000

with tempfile.TemporaryDirectory() as directory, Cluster("--members", "3", "--brokers", "1") as cluster:
    [broker] = cluster.brokers
    subprocess.run([build_go_program(directory), broker["resp_socket"], str(PAIR_COUNT)], check=True)
    applied_count = RedisConnection(broker).run_command("GET", "first").decode()
    check_condition(applied_count == "1", f"the pipeline's first INCR was applied {applied_count} times")
exit_with_result("the pipeline's first INCR was applied once")
