"""A repeated allgather with a new value returns that value or fails, also if the first call's commit applies late.

The value has about 100 B, so it is merged. The first call's broker is paused, and its last bytes arrive late.
With --control, they arrive before the repetition.
"""

import contextlib
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import Cluster
from lib.programs import import_client_package
from lib.proxy import DelayingProxy
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

OLD_VALUE, NEW_VALUE = b"old" + bytes(100), b"new" + bytes(100)

with Cluster("--members", "1", "--brokers", "2") as cluster, ThreadPoolExecutor() as executor:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    proxy = DelayingProxy(cluster.members[0], is_to_target=True)
    cluster.restart_nodes(cluster.brokers[0], flags=[proxy.flag])
    cluster.require_success(0, "put", "job/1/started", "")
    fallback = cluster.scratch_directory + "/fallback"
    session = rootcast.Client(cluster.brokers[0]["endpoint"] + "," + fallback).new_session()
    peer = rootcast.Client(cluster.brokers[1]["endpoint"]).new_session()
    proxy.delay_seconds = 3
    with contextlib.suppress(rootcast.BarrierAbortedError):
        session.allgather("job/1/step", 0, 2, OLD_VALUE, timeout=0.3)
    cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[0])
    os.symlink(cluster.brokers[1]["endpoint"], fallback)
    time.sleep(3.5 if "--control" in sys.argv else 0)
    repetition = executor.submit(session.allgather, "job/1/step", 0, 2, NEW_VALUE, timeout=10)
    time.sleep(4.5)
    cluster.kill_nodes(cluster.brokers[0])
    peer.allgather("job/1/step", 1, 2, b"", timeout=10)
    with contextlib.suppress(rootcast.BarrierAbortedError):
        check_condition(repetition.result()[0] == NEW_VALUE, "the repeated call returned the failed call's value")
exit_with_result("the repeated call did not return the failed call's value")
