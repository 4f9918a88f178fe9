"""A member with an empty disk must recover with 4 of 5 members running, also during a rolling upgrade.

$ROOTCAST_PREVIOUS_BINARY is release 0.3.0 or 0.4.0, which three healthy members run. One member is down.
The fifth starts this release on an empty disk. With --control, it starts the previous release.
"""

import os
import shutil
import sys

from lib import scenario
from lib.scenario import Cluster, check_condition, exit_with_result, wait_until

current_binary: str = scenario.ROOTCAST
scenario.ROOTCAST = os.path.abspath(os.environ["ROOTCAST_PREVIOUS_BINARY"])
with Cluster("--members", "5", "--brokers", "1") as cluster:
    cluster.require_success(0, "put", "job/1/state", "x")
    replaced, absent = cluster.members[3:]
    cluster.kill_nodes(replaced, absent)
    cluster.require_success(0, "put", "job/1/state", "y")
    shutil.rmtree(replaced["data_dir"])
    if "--control" not in sys.argv:
        replaced["argv"][0] = current_binary
    cluster.start_nodes(replaced)

    def get_role() -> str:
        return cluster.get_member_statuses().get(replaced["name"], {}).get("role", "")

    is_recovered: bool = wait_until(lambda: get_role() in ("follower", "leader"), 20)
    check_condition(is_recovered, f"{replaced['name']} is {get_role()} after 20 s beside three healthy members")
    exit_with_result("the member recovered")
