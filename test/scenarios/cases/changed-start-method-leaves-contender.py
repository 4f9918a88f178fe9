"""A forked multiprocessing child that selects the start method spawn for its own children leaves no contender.

Its daemon thread waits for a lock under its parent's lease. With --control, it keeps the start method.
"""

import contextlib
import multiprocessing
import sys
import threading

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster


def wait_for_lock() -> None:
    with contextlib.suppress(rootcast.ClosedError):
        session.lock("job/1/lock", session.resume_lease(lease.id))


def run_child() -> None:
    if "--control" not in sys.argv:
        multiprocessing.set_start_method("spawn", force=True)
    threading.Thread(target=wait_for_lock, daemon=True).start()
    assert wait_until(lambda: session.count("job/1/lock/", rootcast.LATEST) == 2, 5)


with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    client = rootcast.Client(cluster.brokers[0]["endpoint"])
    session = client.new_session()
    lease = session.grant_lease(30)
    held_lock = session.lock("job/1/lock", lease)
    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join()
    held_lock.unlock()
    key_count = session.count("job/1/lock/", rootcast.LATEST)
    check_condition(key_count == 0, f"the child exited with status {child.exitcode}, and left {key_count} contender")
exit_with_result("the queue is empty")
