"""A dead voter can be replaced during a rolling upgrade, which it keeps at feature level 7.

kv1 is dead, kv2 leads with this release, and kv3 runs release 0.9.0, so it must be able to read every membership.
The first command times out before kv4 has started.
"""

from launcher import ROOTCAST, Deployment, allocate_address, require_success, wait_until
from lib.releases import get_release_path, require_members
from lib.scenario import check_condition, exit_with_result

with Deployment("kv1", "kv2", "kv3", executable=get_release_path("0.9.0")) as store:
    kv1, kv2, kv3 = store.members
    store.start_store()
    store.executable = ROOTCAST
    store.restart_nodes(kv2)
    require_members(store)
    store.kill_nodes(store.members.pop(0))
    assert wait_until(lambda: store.run_admin("member", "transfer-leader", "kv2")[0] == 0, 30)
    kv4 = store.describe_member("kv4", allocate_address())
    arguments = ("member", "replace", "kv1", f"kv4={kv4['address']}")
    assert wait_until(lambda: "to start and catch up" in store.run_admin(*arguments, timeout="2s")[1], 30)
    store.members.append(kv4)
    store.start_nodes(kv4)
    require_success(store.run_admin(*arguments, timeout="30s"))
    require_members(store)
    voter_names = sorted(name for name, member in store.get_member_statuses().items() if member["voter"])
    check_condition(voter_names == ["kv2", "kv3", "kv4"], f"the voters are {voter_names}")
exit_with_result("kv4 has replaced kv1")
