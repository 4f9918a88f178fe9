"""Store.wait must return after a push to its key's queue, as TCPStore's does, even if the element is then popped.

--control omits the pop. Needs $ROOTCAST_SOURCE, and a Python with PyTorch in $ROOTCAST_PYTHON_PREFIX.
"""

import importlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result

PYTHON = os.environ["ROOTCAST_PYTHON_PREFIX"] + "/bin/python"
if not os.path.samefile(sys.executable, PYTHON):
    os.execv(PYTHON, [PYTHON, *sys.argv])

with Cluster("--members", "1", "--brokers", "1") as cluster, ThreadPoolExecutor() as executor:
    import_client_package(cluster.scratch_directory)
    store = importlib.import_module("rootcast.torch").Store("job/1/", cluster.brokers[0]["endpoint"])
    waiter = executor.submit(store.clone().wait, ["queue"], timedelta(seconds=5))
    time.sleep(1.3)
    store.queue_push("queue", "element")
    if "--control" not in sys.argv:
        store.queue_pop("queue")
    check_condition(waiter.exception() is None, f"wait missed the push: {waiter.exception()}")
exit_with_result("wait returned after the push")
