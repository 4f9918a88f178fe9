"""A multiprocessing child whose lock times out in a broker's restart leaves no contender when it ends.

It uses its parent's client and resumes its parent's lease. With --control, it closes the client.
"""

import contextlib
import multiprocessing
import sys
import time

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster


def try_lock() -> None:
    with contextlib.suppress(rootcast.RetryableError):
        session.lock("job/1/lock", session.resume_lease(lease.id), timeout=1)
    if "--control" in sys.argv:
        client.close()


with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    client = rootcast.Client(cluster.brokers[0]["endpoint"])
    session = client.new_session()
    lease = session.grant_lease(30)
    held_lock = session.lock("job/1/lock", lease)
    child = multiprocessing.get_context("fork").Process(target=try_lock)
    child.start()
    assert wait_until(lambda: session.count("job/1/lock/", rootcast.LATEST) == 2, 5)
    cluster.kill_nodes(*cluster.brokers)
    time.sleep(4)
    cluster.start_nodes(*cluster.brokers)
    child.join()
    held_lock.unlock()
    key_count = session.count("job/1/lock/", rootcast.LATEST)
    check_condition(key_count == 0, f"the child exited with status {child.exitcode}, and left {key_count} contender")
exit_with_result("the queue is empty")
