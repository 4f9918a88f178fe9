"""An allgather that is repeated after a timeout completes if all values of the round fit the quota.

The value has 100 kB, and its commit outlasts the first call. With --control, it has 10 kB, so its commit is merged.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

VALUE = bytes(10_000 if "--control" in sys.argv else 100_000)

with Cluster("--members", "1", "--brokers", "1") as cluster, ThreadPoolExecutor() as executor:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    require_admin(cluster, "quota", "set", "job/1/", len(VALUE) * 3 // 2)
    client = rootcast.Client(cluster.brokers[0]["endpoint"])
    session, peer = client.new_session(), client.new_session()
    session.put("job/1/started", b"")
    cluster.signal_nodes(signal.SIGSTOP, *cluster.members)
    try:
        session.allgather("job/1/step", 0, 2, VALUE, timeout=0.5)
    except rootcast.BarrierAbortedError:
        cluster.signal_nodes(signal.SIGCONT, *cluster.members)
    time.sleep(1)
    executor.submit(peer.allgather, "job/1/step", 1, 2, b"", timeout=3)
    try:
        session.allgather("job/1/step", 0, 2, VALUE, timeout=3)
    except rootcast.Error as error:
        check_condition(False, f"the repeated call failed: {error}")
exit_with_result("the repeated call completed")
