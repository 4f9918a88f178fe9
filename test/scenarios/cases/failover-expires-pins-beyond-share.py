"""A user's admitted snapshot handles survive its client's failover to a broker below another member.

Their pins grow beyond the user's share, but not to the members' limit. With --control they stay within it.
"""

import re
import sys
import time

from launcher import Cluster, Node
from lib.racks import build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

HANDLE_COUNT = 4 if "--control" in sys.argv else 7


def find_parent(broker: Node) -> str:
    return re.findall(r'"connected to parent".*? parent=(\w+)', "\n".join(cluster.read_log(broker)))[-1]


with Cluster("--members", "3", "--brokers", "3") as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001)
    first = cluster.brokers[0]
    fallback = next(broker for broker in cluster.brokers if find_parent(broker) != find_parent(first))
    reader = start_program(cluster, program, 5001, 0, fallback["endpoint"], HANDLE_COUNT)
    assert reader.stdout.readline() == "ready\n"
    cluster.kill_nodes(first)
    time.sleep(40)  # A pin lasts for 15 s after its renewal, and as long again after its release.
    output = reader.communicate("\n", timeout=60)[0].strip()
    check_condition(output.startswith("0 of"), output)
exit_with_result("all handles survived")
