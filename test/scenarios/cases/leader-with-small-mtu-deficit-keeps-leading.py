"""The leader's switch port has an MTU of 8,950 bytes in a network of 9,000. A put of 100 kB succeeds, and another
client keeps its lock.

With --control, the port keeps the MTU of 9,000 bytes.
"""

import re
import sys
import time

from launcher import wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit
from lib.switch import SwitchedDeployment, create_switch, run_ip

MEMBER_COUNT, PORT_MTU = 3, 9000 if "--control" in sys.argv else 8950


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
    run_ip(f"link set port mtu {PORT_MTU}")
    start_time = time.monotonic()
    status, message = cluster.run_client(0, "put", "other/key", "x" * 100_000, timeout="40s")
    print(
        f"the put exited with status {status} after {time.monotonic() - start_time:.1f} s; leader: {get_leader_name()}"
    )
    check_condition(status == 0, f"a put of 100 kB failed for 40 s, and the leader is {get_leader_name()}: {message}")
    status = wait_for_exit(holder, 40)
    check_condition(
        status == 0, f"the lock holder exited with status {status}: {status and holder.stderr.read().strip()}"
    )
exit_with_result("the put succeeded, and the holder kept its lock")
