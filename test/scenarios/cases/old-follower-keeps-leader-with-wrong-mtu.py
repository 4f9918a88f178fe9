"""During a rolling upgrade, the leader's switch port falls to an MTU of 8,950 bytes in a network of 9,000. A put of
100 kB succeeds, although the follower kv3 runs release 0.9.0.

With --control, kv3 runs this release.
"""

import sys

from launcher import ROOTCAST, wait_until
from lib.releases import get_release_path, require_members
from lib.scenario import abort_scenario, check_condition, exit_with_result
from lib.switch import SwitchedDeployment, create_switch, run_ip

create_switch()
with SwitchedDeployment("kv1", "kv2", "kv3", executable=get_release_path("0.9.0")) as store:
    store.start_store()
    store.executable = ROOTCAST
    for node in store.members[: 3 if "--control" in sys.argv else 2] + store.brokers:
        store.restart_nodes(node)
        require_members(store)
    if not wait_until(lambda: store.run_admin("member", "transfer-leader", "kv1")[0] == 0, 30):
        abort_scenario("kv1 did not become the leader")
    store.require_success(0, "put", "large/before", "x" * 100_000)
    run_ip("link set port mtu 8950")
    status, message = store.run_client(0, "put", "large/after", "x" * 100_000, timeout="30s")
    check_condition(status == 0, f"a put of 100 kB failed for 30 s, with the roles {store.get_roles()}: {message}")
exit_with_result("the put succeeded")
