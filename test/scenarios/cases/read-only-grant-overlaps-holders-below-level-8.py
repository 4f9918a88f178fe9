"""A lock's holder learns that the lock's grant became read-only before the next holder starts, also on 0.9.0 members.

The holder's lease also has a key under another grant. With --control, the store is of this release.
"""

import multiprocessing
import os
import sys

from launcher import ROOTCAST, Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

USER = 2001
EXECUTABLE = ROOTCAST if "--control" in sys.argv else os.environ["ROOTCAST_BIN"] + "/rootcast-0.9.0"


def hold_lock() -> None:
    os.setuid(USER)
    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    lease = session.grant_lease(3)
    session.put("job/1/alive", b"", lease_id=lease.id)
    session.lock("locks/shared/backup", lease)
    holder_pipe.send(None)
    holder_pipe.recv()
    try:
        lease.check()
        holder_pipe.send(True)
    except rootcast.Error:
        holder_pipe.send(False)


with Cluster("--members", "1", "--brokers", "1", executable=EXECUTABLE) as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    for prefix in ("locks/shared/", "job/1/"):
        require_admin(cluster, "grant", USER, prefix)
    pipe, holder_pipe = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=hold_lock, daemon=True).start()
    holder_pipe.close()
    pipe.recv()
    require_admin(cluster, "grant", USER, "locks/shared/", "--read-only")
    successor = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    with successor.lock("locks/shared/backup", successor.grant_lease(30)):
        pipe.send(None)
        check_condition(not pipe.recv(), "the first holder's lease is valid beside the next holder")
exit_with_result("the first holder's lease ended first")
