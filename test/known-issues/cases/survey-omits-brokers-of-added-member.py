"""On a broker whose cluster file predates "member add", status --brokers reports the healthy children of the new member
as missing.

With --control, that broker has the current file.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_until
from lib.started_deployment import Deployment, require_success

IS_CONTROL = "--control" in sys.argv


with Deployment() as store:
    store.wait_for_members()
    if not IS_CONTROL:
        store.kill_nodes("b1")
        store.start_nodes("b1", cluster_file=shutil.copy(store.cluster_file, store.directory + "/outdated.toml"))
        store.wait_for_members()
    with Path(store.cluster_file).open("a") as file:
        file.write(f'\n[[members]]\nname = "kv4"\naddress = "{store.host}:7403"\n')
    require_success(store.run_admin("cert", "issue", "kv4"))
    for process in store.processes.values():
        process.send_signal(signal.SIGHUP)
    store.members.append("kv4")
    store.start_nodes("kv4")
    require_success(store.run_admin("member", "add", "kv4", "--timeout", "30s"))
    if not wait_until(
        lambda: any(
            (broker["parent"], broker["state"]) == ("kv4", "ok")
            for broker in store.get_status("b2", "--brokers")["brokers"]
        ),
        30,
    ):
        abort_scenario("no broker moved to kv4 within 30 s")
    time.sleep(1)
    require_success(store.run_client("b4", "put", "job/1/state", "running"))
    status = store.get_status("b1", "--brokers")
    states = {broker["name"]: broker["state"] for broker in status["brokers"]}
    print(
        "members:",
        [member["name"] for member in status["members"]],
        "unsurveyed:",
        status.get("unsurveyed_members"),
        "states:",
        states,
    )
    check_condition(
        set(states.values()) == {"ok"} or "kv4" in (status.get("unsurveyed_members") or {}),
        f"all brokers serve, but the states are {states}, and kv4 is not listed as unsurveyed",
    )
exit_with_result("the survey accounted for the added member")
