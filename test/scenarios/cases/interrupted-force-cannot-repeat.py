"""An interrupted forced recovery must be repeatable. No disk is lost or rolled back.

kv2 is paused and kv3 has rebooted. kv3 is paused during force-recover and reboots again, and kv2 restarts.
kv1, the last leader, has one unacknowledged entry more than the others. With --control, it has none.
"""

import signal
import sys
import time

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    require_success(store.run_admin("member", "transfer-leader", "kv1"))
    store.require_success(0, "put", "job/state", "1")
    time.sleep(0.5)
    store.signal_nodes(signal.SIGSTOP, kv2, kv3)
    if "--control" not in sys.argv:
        store.run_client(0, "put", "job/state", "2", timeout="1s")
    store.power_off(kv3)
    store.start_nodes(kv3)
    time.sleep(5)

    # The command waits several seconds for the status of kv2, so kv3 has answered before it is paused.
    command = store.start_client(0, "member", "force-recover", "--cluster", store.cluster_file)
    time.sleep(2)
    store.signal_nodes(signal.SIGSTOP, kv3)
    assert wait_until(lambda: store.count_log_lines(kv1, "the member joined a store") or command.poll(), 20)
    assert command.poll() is None, f"the first force-recover ended: {command.communicate()}"
    command.kill()
    store.power_off(kv3)
    store.restart_nodes(kv2, kv3)
    status, output = store.force_recovery()
    check_condition(status == 0 and store.wait_for_members(15), f"the repetition exited with status {status}: {output}")
exit_with_result("the repeated command recovered the store")
