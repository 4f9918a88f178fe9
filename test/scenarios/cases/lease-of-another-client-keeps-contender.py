"""A lock that times out in an outage, under the lease of another client, is free after its own client has closed.

In release 0.9.0 the failed call stopped the lease's renewals. With --control, the broker does not stop.
"""

import contextlib
import sys
import threading

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

with Cluster("--members", "1", "--brokers", "2") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    owner = rootcast.Client(cluster.brokers[1]["endpoint"]).new_session()
    held_lock = owner.lock("job/1/lock", owner.grant_lease(60))
    lease = owner.grant_lease(3)
    if "--control" not in sys.argv:
        threading.Timer(0.5, cluster.kill_nodes, [cluster.brokers[0]]).start()
    with rootcast.Client(cluster.brokers[0]["endpoint"]) as client, contextlib.suppress(rootcast.Error):
        session = client.new_session()
        session.observe(owner.token)
        session.lock("job/1/lock", lease, timeout=1)
    held_lock.unlock()
    check_condition(
        wait_until(lambda: owner.count("job/1/lock/", rootcast.LATEST) == 0, 10),
        "the contender of a closed client holds the lock 10 s later",
    )
exit_with_result("the queue is empty")
