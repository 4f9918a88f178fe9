""" "member force-recover" must work while a majority of the voters runs, also during an unfinished replacement.

The voter kv1 is dead. "member replace kv1 kv4=ADDRESS" lists kv4, whose machine is not installed yet. kv2 then
reboots, so writes stop. kv2 and kv3, two of the store's three voters, run with their own disks. With --control,
"member replace" is omitted.
"""

import sys
import time

from launcher import allocate_address
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as cluster:
    kv1, kv2, kv3 = cluster.members
    cluster.start_store()
    cluster.power_off(kv1)
    cluster.require_success(0, "put", "job/state", "1")
    if "--control" not in sys.argv:
        cluster.run_admin("member", "replace", "kv1", f"kv4={allocate_address()}", timeout="5s")
    cluster.power_off(kv2)
    cluster.start_nodes(kv2)
    time.sleep(5)
    status, output = cluster.run_admin("member", "force-recover")
    check_condition(
        status == 0, f"with 2 of 3 voters running, force-recover exited with status {status}: {output.splitlines()[0]}"
    )
exit_with_result("the store was recovered")
