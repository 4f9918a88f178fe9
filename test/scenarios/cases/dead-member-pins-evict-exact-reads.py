"""A member dies while its readers have 4,096 snapshot handles. 20 s after they have closed all of them, an exact read
keeps its version for as long as it is repeated.

With --control, the member keeps running.
"""

import re
import subprocess
import sys
import time

from launcher import Cluster, wait_until
from lib.programs import build_go_program
from lib.scenario import abort_scenario, check_condition, exit_with_result


def get_parent_name() -> str:
    return re.findall(r'msg="connected to parent" .*?parent=(\S+)', "\n".join(cluster.read_log(cluster.brokers[0])))[-1]


with Cluster("--brokers", "2", "--fanout", "2") as cluster:
    path = build_go_program(cluster.scratch_directory)
    parent, _, leader = cluster.members
    cluster.restart_nodes(*cluster.members, flags=["--memory-limit", "16GiB"])
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    if not wait_until(lambda: get_parent_name() == parent["name"], 30):
        abort_scenario("the first broker did not reach its preferred parent")
    argv = [path, *(broker["endpoint"] for broker in cluster.brokers)]
    program = cluster.start_process(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline() == "opened\n"
    time.sleep(1)
    if "--control" not in sys.argv:
        cluster.kill_nodes(parent)
    time.sleep(2)
    output = program.communicate("\n", timeout=90)[0].strip()
    check_condition(output == "done", output)
exit_with_result("the exact reads kept their version")
