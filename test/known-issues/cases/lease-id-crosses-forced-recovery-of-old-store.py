"""A lease ID from before a forced recovery must not name another holder's lease.

A store of release 0.3.0 grants a lease, and is then force-recovered by the current release from an older copy of its
disk. With --control, the store is upgraded before the copy. Needs cc, Python.h and $ROOTCAST_SOURCE.
"""

import contextlib
import json
import os
import shutil
import sys

from lib import scenario
from lib.programs import import_client_package
from lib.scenario import ROOTCAST, Cluster, abort_scenario, check_condition, exit_with_result, wait_until

scenario.ROOTCAST = os.environ["ROOTCAST_PREVIOUS_BINARY"]
with Cluster("--members", "1", "--brokers", "1") as cluster:

    def upgrade_nodes() -> None:
        for node in cluster.members + cluster.brokers:
            node["argv"][0] = ROOTCAST
            cluster.restart_nodes(node)

    scenario.ROOTCAST = ROOTCAST
    rootcast = import_client_package(cluster.scratch.name)
    [member] = cluster.members
    if "--control" in sys.argv:
        upgrade_nodes()
        if not wait_until(lambda: json.loads(cluster.require_success(0, "status", "--json"))["feature_level"] > 4, 15):
            abort_scenario("the feature level did not rise")
    cluster.require_success(0, "put", "job/0/state", "done")
    cluster.kill_nodes(member)
    disk_copy = shutil.copytree(member["data_dir"], cluster.scratch.name + "/copy")
    cluster.start_nodes(member)
    old_lease = cluster.require_success(0, "lease", "grant", "--ttl", "10m")
    cluster.kill_nodes(member)
    shutil.rmtree(member["data_dir"])
    shutil.rmtree(member["witness_dir"])
    os.rename(disk_copy, member["data_dir"])
    upgrade_nodes()
    if not wait_until(lambda: cluster.run_admin("member", "force-recover")[0] == 0, 40):
        abort_scenario("force-recover was refused")
    new_lease = cluster.require_success(0, "lease", "grant", "--ttl", "10m")
    cluster.require_success(0, "put", "job/2/lock", "held", "--lease", new_lease)

    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    session.get("job/0/state")
    with contextlib.suppress(rootcast.Error):
        session.revoke_lease(rootcast.Token.parse(old_lease).version)
    status, output = cluster.run_client(0, "get", "job/2/lock")
    check_condition(status == 0, f"revoking lease {old_lease} deleted the key of lease {new_lease}: {output}")
exit_with_result("the new holder kept its lease")
