"""While the running members are recovering, status --brokers reports every healthy broker as silent.

With --control, the remaining member keeps its witness, so it has no majority but is not recovering.
"""

import shutil
import signal
import sys
import time

from lib.scenario import check_condition, exit_with_result
from lib.started_deployment import Deployment, require_success

IS_CONTROL = "--control" in sys.argv


with Deployment() as store:
    store.wait_for_members()
    require_success(store.run_client("b1", "put", "job/1/state", "running"))
    store.kill_nodes(*store.members)
    if not IS_CONTROL:
        shutil.rmtree(store.witness_root + "/kv1")  # A reboot removes the witness.
    store.start_nodes("kv1")
    time.sleep(6)
    store.processes["b4"].send_signal(signal.SIGSTOP)
    states = {broker["name"]: broker["state"] for broker in store.get_status("b1", "--brokers")["brokers"]}
    print("states, with only b4 paused:", states)
    check_condition(states.pop("b4") != "ok", "the paused broker b4 is reported as ok")
    check_condition(set(states.values()) == {"ok"}, f"running brokers have the states {states}, expected ok")
exit_with_result("the survey distinguished the running brokers from the paused one")
