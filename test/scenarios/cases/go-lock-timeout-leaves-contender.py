"""A Go Lock call that failed with a retryable error leaves no contender, even if the client is closed next."""

import sys
import tempfile

from launcher import Cluster, wait_until
from lib.programs import build_go_program
from lib.scenario import abort_scenario, check_condition, exit_with_result

with tempfile.TemporaryDirectory() as directory, Cluster("--members", "3", "--brokers", "1") as cluster:
    program = build_go_program(directory)
    assert wait_until(lambda: cluster.run_client(0, "put", "--sequential", "ready/", "")[0] == 0, 15)
    holder_key = cluster.require_success(0, "put", "--sequential", "locks/backup/", "")
    script = f"for step in 1 2 3; do {program} {' '.join(sys.argv[1:])}; done; echo ended; exec sleep 60"
    job = cluster.start_client(0, "lease", "run", "--ttl", "2s", "--", "sh", "-c", script)
    if [job.stdout.readline() for _ in range(4)] != ["retryable: true\n"] * 3 + ["ended\n"]:
        abort_scenario("the Lock calls did not time out")
    cluster.require_success(0, "delete", holder_key)
    status, message = cluster.run_command("lock", "locks/backup", "--timeout", "8s", "--", "true", broker_indexes=[0])
    key_count = cluster.require_success(0, "list", "locks/", "--count")
    check_condition(
        status == 0,
        f"3 calls that timed out left {key_count} keys, and the next contender exited with {status}: {message}",
    )
    job.terminate()
exit_with_result("the next contender got the lock")
