"""A lock passes over a waiter that was killed, also if another process renews the waiter's lease.

With --control, the waiter has a lease of its own.
"""

import multiprocessing
import sys

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result


def wait_for_lock() -> None:
    lease = session.grant_lease(2) if "--control" in sys.argv else session.resume_lease(job_lease.id)
    session.lock("job/1/lock", lease)


with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    job_lease = session.grant_lease(5)
    held_lock = session.lock("job/1/lock", job_lease)
    waiter = multiprocessing.get_context("fork").Process(target=wait_for_lock)
    waiter.start()
    assert wait_until(lambda: session.count("job/1/lock/", rootcast.LATEST) == 2, 20)
    waiter.kill()
    waiter.join()
    held_lock.unlock()
    check_condition(
        wait_until(lambda: session.count("job/1/lock/", rootcast.LATEST) == 0, 7),
        "the killed waiter holds the lock after more than its TTL",
    )
exit_with_result("the queue is empty")
