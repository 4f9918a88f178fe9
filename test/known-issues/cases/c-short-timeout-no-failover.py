"""A C or Python client with two endpoints must leave a paused broker, also if each call has a timeout of 1 s. --control
uses 3 s.
"""

import os
import signal
import sys
import time

from lib.programs import import_client_package
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "2") as cluster:
    rootcast = import_client_package(cluster.scratch.name)
    timeout_seconds = 3 if "--control" in sys.argv else 1
    session = rootcast.Client(",".join(broker["endpoint"] for broker in cluster.brokers)).new_session()
    watch = session.watch("job/1/abort")
    watch.read_batch()
    os.kill(cluster.brokers[0]["pid"], signal.SIGSTOP)
    try:
        cluster.require_success(1, "put", "job/1/abort", "1")
        start_time, batch, errors = time.monotonic(), None, []
        while not batch and time.monotonic() < start_time + 20:
            try:
                batch = watch.read_batch(timeout_seconds)
            except rootcast.RetryableError as error:
                errors.append(error)
    finally:
        os.kill(cluster.brokers[0]["pid"], signal.SIGCONT)
    check_condition(
        batch,
        f"{len(errors)} calls of read_batch({timeout_seconds}) in 20 s did not return the change, "
        f"which the second broker has; last error: {errors[-1:]}",
    )
    elapsed_seconds = time.monotonic() - start_time
exit_with_result(f"the change arrived after {elapsed_seconds:.1f} s")
