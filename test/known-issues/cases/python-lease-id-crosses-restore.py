"""A lease from before a restore must not name another holder's lease in the restored store.

A late step of the old job takes the lease's ID from its token, as docs/python.md and docs/c.md say, and revokes it in a
new session. With --control the step passes the token to `rootcast lease revoke`. Needs cc, Python.h and
$ROOTCAST_SOURCE.
"""

import contextlib
import glob
import importlib
import os
import shutil
import subprocess
import sys
import sysconfig
from types import ModuleType

from lib.scenario import Cluster, abort_scenario, check_condition, exit_with_result, wait_until


def import_client_package(directory: str) -> ModuleType:
    source = os.path.join(os.path.abspath(os.environ.get("ROOTCAST_SOURCE", ".")), "clients/python")
    shutil.copytree(source + "/src/rootcast", directory + "/rootcast")
    subprocess.run(
        [
            "cc",
            "-std=c11",
            "-O2",
            "-shared",
            "-fPIC",
            "-pthread",
            "-I",
            sysconfig.get_path("include"),
            source + "/native.c",
            *glob.glob(source + "/librootcast/*.c"),
            "-o",
            directory + "/rootcast/_native.abi3.so",
        ],
        check=True,
    )
    sys.path.insert(0, directory)
    return importlib.import_module("rootcast")


with Cluster("--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch.name)
    backup_path = cluster.directory + "/backup"
    cluster.require_success(0, "put", "job/0/state", "done")
    cluster.run_admin("backup", backup_path)
    old_lease = cluster.require_success(0, "lease", "grant", "--ttl", "10m")
    cluster.kill_nodes(*cluster.members)
    for member in cluster.members:
        shutil.rmtree(member["data_dir"])
    cluster.start_nodes(*cluster.members)
    status, token = cluster.run_admin("restore", backup_path, timeout="30s")
    if status or not wait_until(lambda: cluster.run_client(0, "get", "job/0/state", "--token", token)[0] == 0, 30):
        abort_scenario("restore failed: " + token)
    new_lease = cluster.require_success(0, "lease", "grant", "--ttl", "10m")
    cluster.require_success(0, "put", "job/2/lock", "held", "--lease", new_lease)
    if "--control" in sys.argv:
        cluster.run_client(0, "lease", "revoke", old_lease)
    else:
        session, lease_token = (
            rootcast.Client(cluster.brokers[0]["endpoint"]).new_session(),
            rootcast.Token.parse(old_lease),
        )
        with contextlib.suppress(rootcast.Error):
            session.revoke_lease(lease_token.version)
    status, output = cluster.run_client(0, "get", "job/2/lock")
    check_condition(status == 0, f"revoking lease {old_lease} deleted the key of lease {new_lease}: {output}")
exit_with_result("the new holder kept its lease")
