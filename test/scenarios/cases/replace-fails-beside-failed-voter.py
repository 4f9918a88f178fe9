"""An uninterrupted "member replace" must remove and deny the old member, also while another voter is down.

Of three voters and no spare, kv3 has been down for longer than --spare-delay. "member replace kv1 kv4" then runs
without a fault. With --control, kv3 keeps running.
"""

import sys
import time

from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as cluster:
    kv1, kv2, kv3 = cluster.members
    for member in cluster.members:
        member["argv"] += ["--spare-delay", "3s"]
    cluster.start_store()
    if "--control" not in sys.argv:
        cluster.power_off(kv3)
    time.sleep(6)
    kv4 = cluster.list_member("kv4")
    cluster.push_cluster_file(kv4)
    cluster.start_nodes(kv4, flags=("--spare-delay", "3s"))
    status, output = cluster.run_admin("member", "replace", "kv1", "kv4", timeout="30s")
    voter_names = sorted(name for name, member in cluster.get_member_statuses().items() if member.get("voter"))
    check_condition(
        status == 0 and voter_names == ["kv2", "kv3", "kv4"],
        f"member replace kv1 kv4 exited with status {status}, "
        f"and left the voters {voter_names}: {output.splitlines()[-1]}",
    )
exit_with_result(f"the voters are {voter_names}")
