"""A user with four snapshot handles and 1 MiB of keys can list them while another user rewrites 256 MiB of its own.

With --control the other user writes its keys only once.
"""

import subprocess
import sys
import time

from launcher import Cluster
from lib.racks import build_shared_program, start_program
from lib.scenario import MEBIBYTE, check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin


def run_command(process: subprocess.Popen, command: str) -> str:
    print(command, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


with Cluster("--members", "1", "--brokers", "2") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    cluster.restart_nodes(cluster.members[0], flags=["--memory-limit", "8GiB"])
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001, "--quota", "300MiB")
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    writer = start_program(cluster, program, 5001, 0, "job/1/")
    reader = start_program(cluster, program, 5002, 1, "job/2/")
    assert run_command(reader, "write 1024 1024") == "ok"
    assert run_command(writer, f"write 256 {MEBIBYTE}") == "ok"
    for _ in range(4):
        assert run_command(reader, "pin") == "ok"
        assert run_command(writer, f"write {1 if '--control' in sys.argv else 256} {MEBIBYTE}") == "ok"
    time.sleep(11)  # The member keeps each version for 10 s without a pin.
    assert run_command(writer, "write 1 1") == "ok"
    for command in ("read", "list", "pin"):
        result = run_command(reader, command)
        check_condition(result == "ok", f"{command} of user 5002 failed: {result}")
exit_with_result("the other user's writes refused no listing")
