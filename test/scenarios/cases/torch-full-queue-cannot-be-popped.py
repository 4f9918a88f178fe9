"""Store.queue_pop must drain a queue that has filled its prefix's quota, as it does with the 0.8.0 wheel.

--control raises the quota before the pop. Needs $ROOTCAST_SOURCE, and a Python with PyTorch in $ROOTCAST_PYTHON_PREFIX.
"""

import contextlib
import importlib
import os
import sys

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

PYTHON = os.environ["ROOTCAST_PYTHON_PREFIX"] + "/bin/python"
if not os.path.samefile(sys.executable, PYTHON):
    os.execv(PYTHON, [PYTHON, *sys.argv])

with Cluster("--members", "1", "--brokers", "1") as cluster:
    import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    require_admin(cluster, "quota", "set", "job/1/", "64KiB")
    store = importlib.import_module("rootcast.torch").Store("job/1/", cluster.brokers[0]["endpoint"])
    with contextlib.suppress(RuntimeError):
        for _ in range(10_000):
            store.queue_push("queue", b"12345678")
    if "--control" in sys.argv:
        require_admin(cluster, "quota", "set", "job/1/", "65KiB")
    try:
        check_condition(store.queue_pop("queue") == b"12345678", "queue_pop returned another value")
    except RuntimeError as error:
        check_condition(False, f"a queue of {store.queue_len('queue')} elements cannot be drained: {error}")
exit_with_result("queue_pop removed an element of the full queue")
