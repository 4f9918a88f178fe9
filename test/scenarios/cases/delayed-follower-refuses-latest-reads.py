"""Latest reads, a barrier and a lock work below a relay whose parent gets the leader's messages 1 s late.

With --control the delay is 2 s, at which the relay leaves that follower.
"""

import re
import sys
import time

from launcher import Cluster, Node, wait_until
from lib.proxy import DelayingProxy
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

FAILOVER_SECONDS, OBSERVATION_SECONDS = 5, 20


def get_parent_name(broker: Node) -> str:
    return re.findall(r'msg="connected to parent" .*?parent=(\S+)', "\n".join(cluster.read_log(broker)))[-1]


with Cluster("--members", "3", "--brokers", "6", "--fanout", "3") as cluster:
    leader, follower, _ = cluster.members
    relay, leaf_index = cluster.brokers[1], 4
    proxy = DelayingProxy(follower, is_to_target=True)
    cluster.restart_nodes(leader, flags=[proxy.flag])
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    cluster.restart_nodes(*cluster.brokers)
    time.sleep(2)
    expected_parents = [follower["name"], relay["name"]]
    if not wait_until(
        lambda: [get_parent_name(relay), get_parent_name(cluster.brokers[leaf_index])] == expected_parents, 30
    ):
        abort_scenario("the brokers did not reach their preferred parents")
    holder = cluster.start_client(leaf_index, "lock", "locks/backup", "--", "sleep", str(OBSERVATION_SECONDS))
    assert wait_until(lambda: cluster.require_success(leaf_index, "list", "locks/", "--count") == "1", 10)
    time.sleep(1)

    proxy.delay_seconds, start_time = 2 if "--control" in sys.argv else 1, time.monotonic()
    errors = []
    while (elapsed_seconds := time.monotonic() - start_time) < OBSERVATION_SECONDS:
        status, message = cluster.run_client(leaf_index, "list", "locks/", "--latest", timeout="4s")
        print(f"at {elapsed_seconds:.0f} s: status {status}, and the relay's parent is {get_parent_name(relay)}")
        if status and elapsed_seconds >= FAILOVER_SECONDS:
            errors.append(message)
        time.sleep(1)
    check_condition(not errors, f"{len(errors)} Latest reads failed after {FAILOVER_SECONDS} s: {errors[-1:]}")
    status, message = cluster.run_client(
        leaf_index, "barrier", "job/1/start", "--rank", "0", "--size", "1", timeout="8s"
    )
    check_condition(status == 0, f"a barrier of one rank failed: {message}")
    status = wait_for_exit(holder, 25)
    check_condition(
        status == 0, f"the lock holder exited with status {status}: {status and holder.stderr.read().strip()}"
    )
exit_with_result("the Latest reads and the barrier succeeded, and the holder kept its lock")
