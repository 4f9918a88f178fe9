"""A Python signal handler that closes the client during lock leaves no contender, and returns at once.

The store is healthy, and another client renews the lease. The signal arrives during the commit that joins the queue.
With --control, it arrives during the wait that follows.
"""

import contextlib
import signal
import sys
import time

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

with Cluster("--members", "1", "--brokers", "1", "--link-delay", "200ms") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    owner = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    job_lease = owner.grant_lease(8)
    held_lock = owner.lock("job/1/lock", job_lease)

    client = rootcast.Client(cluster.brokers[0]["endpoint"])
    session = client.new_session()
    session.observe(owner.token)
    lease = session.resume_lease(job_lease.id)
    signal.signal(signal.SIGALRM, lambda *_: client.close())
    signal.setitimer(signal.ITIMER_REAL, 2 if "--control" in sys.argv else 0.1)
    start_time = time.monotonic()
    with contextlib.suppress(rootcast.ClosedError):
        session.lock("job/1/lock", lease)
    seconds = time.monotonic() - start_time
    held_lock.unlock()
    key_count = owner.count("job/1/lock/", rootcast.LATEST)
    check_condition(key_count == 0, f"the call ended after {seconds:.1f} s, and left {key_count} contender")
exit_with_result("the queue is empty")
