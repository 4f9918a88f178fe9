"""The switch port of the leader of five members falls to an MTU of 1,500 bytes in a network of 9,000. Commits resume
in time for a lock.

With --control, the port drops all packets.
"""

import re
import sys
import time

from launcher import wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit
from lib.switch import SwitchedDeployment, create_switch, run_ip

MEMBER_COUNT, RECOVERY_TIMEOUT_SECONDS = 5, 10


def get_parent_name() -> str:
    return [
        "",
        *re.findall(r'msg="connected to parent" .*?parent=(\S+)', "\n".join(cluster.read_log(cluster.brokers[0]))),
    ][-1]


def get_leader_name() -> str:
    return re.findall(r'msg="leader changed" .*?leader=(\S+)', "\n".join(cluster.read_log(cluster.members[1])))[-1]


create_switch()
with SwitchedDeployment(*(f"kv{number}" for number in range(1, MEMBER_COUNT + 1))) as cluster:
    cluster.start_store()
    if cluster.run_admin("member", "transfer-leader", "kv1")[0] or not wait_until(
        lambda: get_parent_name() not in ("", "kv1"), 30
    ):
        abort_scenario("kv1 did not become the leader, or the broker did not reach a follower")
    holder = cluster.start_client(0, "lock", "locks/backup", "--", "sleep", "30")
    assert wait_until(lambda: cluster.require_success(0, "list", "locks/", "--count") == "1", 10)
    run_ip("link set port nomaster" if "--control" in sys.argv else "link set port mtu 1500")
    start_time = time.monotonic()
    status, message = cluster.run_client(0, "put", "other/key", "x" * 1800, timeout="40s")
    duration = time.monotonic() - start_time
    print(
        *sorted(line for member in cluster.members for line in cluster.read_log(member) if "check the MTU" in line),
        sep="\n",
    )
    check_condition(
        status == 0 and duration < RECOVERY_TIMEOUT_SECONDS,
        f"a put of 1,800 bytes exited with status {status} after {duration:.1f} s",
    )
    status = wait_for_exit(holder, 40)
    check_condition(
        status == 0, f"the lock holder exited with status {status}: {status and holder.stderr.read().strip()}"
    )
exit_with_result("the put succeeded, and the holder kept its lock")
