"""A queue_pop whose error is not caused by OutcomeUnknownError must leave its element in the queue (docs/python.md).

The consumer's broker is paused for longer than the store's timeout, just after the pop's commit was answered.
--control omits the pause. Needs $ROOTCAST_SOURCE, and a Python with PyTorch in $ROOTCAST_PYTHON_PREFIX.
"""

import importlib
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

PYTHON = os.environ["ROOTCAST_PYTHON_PREFIX"] + "/bin/python"
if not os.path.samefile(sys.executable, PYTHON):
    os.execv(PYTHON, [PYTHON, *sys.argv])

with Cluster("--members", "1", "--brokers", "2", "--link-delay", "300ms") as cluster, ThreadPoolExecutor() as executor:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    store_class = importlib.import_module("rootcast.torch").Store
    producer, consumer = (store_class("job/1/", broker["endpoint"]) for broker in cluster.brokers)
    producer.queue_push("queue", b"element" * 1000)
    wait_until(lambda: consumer.queue_len("queue") == 1, 10)
    consumer.set_timeout(timedelta(seconds=3))
    pop = executor.submit(consumer.queue_pop, "queue")
    time.sleep(0.45)
    if "--control" not in sys.argv:
        cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[1])
    error = pop.exception(30)
    cluster.signal_nodes(signal.SIGCONT, cluster.brokers[1])
    if error and not isinstance(error.__cause__, rootcast.OutcomeUnknownError):
        check_condition(producer.queue_len("queue") == 1, f"the element is lost after {error.__cause__!r}")
    if error and "next queue_pop" in str(error):
        consumer.set_timeout(timedelta(seconds=20))
        check_condition(consumer.queue_pop("queue", block=False) == b"element" * 1000, "the next pop lacks the element")
exit_with_result("the element was returned or stayed in the queue, or the error said otherwise")
