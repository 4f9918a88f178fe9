""" "member add --spare" must be safe to repeat, also if the spare is needed at once.

The voter kv1 has been dead for longer than --spare-delay. The first "member add kv4=ADDRESS --spare" times out,
because kv4 is not installed yet. kv4 starts, and the leader promotes it. The operator repeats the command, as its
error says. With --control, kv1 keeps running.
"""

import sys
import time

from launcher import allocate_address
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as cluster:
    for member in cluster.members:
        member["argv"] += ["--spare-delay", "3s"]
    cluster.start_store()
    if "--control" not in sys.argv:
        cluster.power_off(cluster.members[0])
    cluster.require_success(0, "put", "job/state", "1")
    kv4 = cluster.describe_member("kv4", allocate_address())
    arguments = ("member", "add", f"kv4={kv4['address']}", "--spare")
    cluster.run_admin(*arguments, timeout="6s")
    cluster.push_cluster_file(kv4)
    cluster.start_nodes(kv4)
    time.sleep(4)
    status, output = cluster.run_admin(*arguments, timeout="20s")
    check_condition(status == 0, f"the repeated command exited with status {status}: {output.splitlines()[-1]}")
exit_with_result("the repeated command succeeded")
