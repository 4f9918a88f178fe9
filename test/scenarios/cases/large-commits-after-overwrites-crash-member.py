"""Members with an RLIMIT_DATA of 1 GiB survive large commits from ten brokers, after scattered overwrites.

The tables of results, outcomes, open rounds and keys with a TTL are full. With --control they are empty.
"""

import subprocess
import sys
import time
from collections.abc import Sequence
from typing import Any

from launcher import Cluster
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result


class LimitedCluster(Cluster):
    def start_process(self, argv: Sequence[str], **options: Any) -> subprocess.Popen[Any]:
        return super().start_process(["prlimit", f"--data={1 << 30}", *argv], **options)


with LimitedCluster("--members", "3", "--brokers", "10", "--fanout", "64") as cluster:
    program = build_go_program(cluster.scratch_directory)
    cluster.restart_nodes(*cluster.members)
    assert cluster.wait_for_members(20)
    time.sleep(2)  # The quota follows the limit within about a second.
    endpoints = ",".join(broker["endpoint"] for broker in cluster.brokers)
    subprocess.run([program, endpoints, "0" if "--control" in sys.argv else "12000"], check=True, timeout=160)
    for member in cluster.members:
        log = cluster.read_log(member)
        errors = [line for line in log if not line.startswith("time=")] + log[-1:]
        check_condition(member["process"].poll() is None, f"{member['name']} exited: {errors[:1]}")
    cluster.kill_nodes(*cluster.members)
exit_with_result("no member exited")
