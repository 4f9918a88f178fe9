"""An exception from a signal handler loses no element that queue_pop has claimed and read.

The signal arrives during the pop's last request, which only frees the element's key. With --control it arrives during
the read before that. Needs $ROOTCAST_SOURCE, and a Python with PyTorch in $ROOTCAST_PYTHON_PREFIX.
"""

import contextlib
import importlib
import os
import signal
import sys
import time

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

PYTHON = os.environ["ROOTCAST_PYTHON_PREFIX"] + "/bin/python"
if not os.path.samefile(sys.executable, PYTHON):
    os.execv(PYTHON, [PYTHON, *sys.argv])

with Cluster("--members", "1", "--brokers", "1", "--link-delay", "500ms") as cluster:
    import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    store = importlib.import_module("rootcast.torch").Store("job/1/", cluster.brokers[0]["endpoint"])
    store.queue_push("queue", b"first" * 1000)
    start_time = time.monotonic()
    store.queue_pop("queue")
    pop_seconds = time.monotonic() - start_time
    store.queue_push("queue", b"second" * 1000)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.setitimer(signal.ITIMER_REAL, pop_seconds - (0.75 if "--control" in sys.argv else 0.25))
    element = None
    with contextlib.suppress(KeyboardInterrupt):
        element = store.queue_pop("queue")
    signal.setitimer(signal.ITIMER_REAL, 0)
    with contextlib.suppress(importlib.import_module("torch.distributed").QueueEmptyError):
        element = element or store.queue_pop("queue", block=False)
    check_condition(element, "neither the interrupted pop nor the next one returned the element")
exit_with_result("a pop returned the element")
