"""Removals that no leader has received must not make "member force-recover" refuse beside a majority of the voters.

kv2 and kv3 fail for good, and "member remove" of each is interrupted with SIGINT while it finds no leader. kv2 then
starts empty. With --control, both commands time out instead.
"""

import signal
import sys
import time

from launcher import ROOTCAST
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    store.require_success(0, "put", "key", "value")
    store.replace_disks(kv2, kv3)
    time.sleep(3)
    for name in ("kv2", "kv3"):
        argv = [ROOTCAST, "member", "remove", name, "--cluster", store.cluster_file, "--timeout", "3s"]
        removal = store.start_process(argv)
        time.sleep(1.5)
        if "--control" not in sys.argv:
            removal.send_signal(signal.SIGINT)
        removal.wait()
    store.start_nodes(kv2)
    status, output = store.force_recovery()
    check_condition(status == 0, f"force-recover was refused with two of three voters running: {output}")
exit_with_result(output)
