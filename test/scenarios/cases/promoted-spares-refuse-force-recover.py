"""A forced recovery needs only a majority of the voters, also if two of them were spares.

Twice, a voter is removed, the leader promotes the spare, and a new spare is added. After a power loss, one of the three
voters stays down. With --control, "member replace" gives the spare the vote.
"""

import sys

from launcher import Node, allocate_address, require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result


def add_spare(name: str) -> Node:
    spare = store.describe_member(name, allocate_address())
    arguments = ("member", "add", f"{name}={spare['address']}", "--spare")
    store.run_admin(*arguments, timeout="1s")
    store.push_cluster_file(spare)
    store.start_nodes(spare)
    require_success(store.run_admin(*arguments))
    return spare


def retire_voter(voter: Node, spare_name: str) -> None:
    if "--control" in sys.argv:
        require_success(store.run_admin("member", "replace", voter["name"], spare_name))
    else:
        require_success(store.run_admin("member", "remove", voter["name"], "--deny"))
    store.power_off(voter)
    assert wait_until(lambda: store.get_member_statuses().get(spare_name, {}).get("voter"), 30), "no promotion"


with Machines("kv1", "kv2", "kv3") as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    kv4 = add_spare("kv4")
    retire_voter(kv1, "kv4")
    kv5 = add_spare("kv5")
    retire_voter(kv2, "kv5")
    kv6 = add_spare("kv6")
    store.push_cluster_file(kv3, kv4, kv5, kv6)
    store.require_success(0, "put", "job/before", "1")
    store.power_off(kv3, kv4, kv5, kv6)
    store.start_nodes(kv4, kv5, kv6)
    status, output = store.force_recovery()
    check_condition(status == 0, f"force-recover was refused with 2 of 3 voters and the spare: {output}")
exit_with_result(output)
