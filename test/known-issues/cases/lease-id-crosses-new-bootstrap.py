"""A lease ID from before a new bootstrap must not name another holder's lease.

A late step of the old job reads a key, and then revokes the ID of its old lease. With --control, it first passes the
lease's token to observe. Needs cc, Python.h and $ROOTCAST_SOURCE.
"""

import contextlib
import shutil
import subprocess
import sys

from lib.programs import import_client_package
from lib.scenario import ROOTCAST, Cluster, check_condition, exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch.name)
    [member] = cluster.members
    cluster.require_success(0, "put", "job/0/state", "done")
    old_lease = cluster.require_success(0, "lease", "grant", "--ttl", "10m")
    cluster.kill_nodes(member, *cluster.brokers)
    shutil.rmtree(member["data_dir"])
    shutil.rmtree(member["witness_dir"])
    argv = [ROOTCAST, "member", "bootstrap", "--cluster", cluster.directory + "/dev.toml", "--name", member["name"]]
    subprocess.run([*argv, "--data-dir", member["data_dir"], "--witness-dir", member["witness_dir"]], check=True)
    cluster.start_nodes(member, *cluster.brokers)
    cluster.require_success(0, "put", "job/0/state", "done")
    new_lease = cluster.require_success(0, "lease", "grant", "--ttl", "10m")
    cluster.require_success(0, "put", "job/2/lock", "held", "--lease", new_lease)

    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    session.get("job/0/state")
    with contextlib.suppress(rootcast.Error):
        if "--control" in sys.argv:
            session.observe(old_lease)
        session.revoke_lease(rootcast.Token.parse(old_lease).version)
    status, output = cluster.run_client(0, "get", "job/2/lock")
    check_condition(status == 0, f"revoking lease {old_lease} deleted the key of lease {new_lease}: {output}")
exit_with_result("the new holder kept its lease")
