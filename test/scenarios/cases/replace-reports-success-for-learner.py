""" "member replace" must not report a replacement whose successor has no vote.

The voter kv1 is dead. "member replace kv1 kv4=ADDRESS" times out, because kv4 is not installed yet. The operator
then retires kv1 with "member remove kv1 --deny", starts kv4, and repeats the first command, as its error says. With
--control, "member remove" is omitted.
"""

import sys
import time
import tomllib

from launcher import allocate_address, require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    cluster.power_off(cluster.members.pop(0))
    cluster.require_success(0, "put", "job/state", "1")
    kv4 = cluster.describe_member("kv4", allocate_address())
    arguments = ("member", "replace", "kv1", f"kv4={kv4['address']}")
    cluster.run_admin(*arguments, timeout="5s")
    if "--control" not in sys.argv:
        require_success(cluster.run_admin("member", "remove", "kv1", "--deny"))
    cluster.push_cluster_file(kv4)
    cluster.start_nodes(kv4)
    status, output = cluster.run_admin(*arguments, timeout="30s")
    time.sleep(3)
    voter_names = sorted(name for name, member in cluster.get_member_statuses().items() if member.get("voter"))
    [entry] = (member for member in tomllib.loads(cluster.read_cluster_file())["members"] if member["name"] == "kv4")
    check_condition(
        status != 0 or "kv4" in voter_names,
        f"the command exited with 0 and printed {output.partition('.')[0]!r}, "
        f"but the voters are {voter_names}, and the file has {entry}",
    )
exit_with_result(f"the command exited with status {status}, and the voters are {voter_names}")
