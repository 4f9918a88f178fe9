"""A read of 10,000 keys of 1 KiB with values of 2 KiB at an exact version is within the limits. --control reads at the
session's token.
"""

import os
import sys
import time

from lib.programs import import_client_package
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "2") as cluster:
    rootcast = import_client_package(cluster.scratch.name)
    writer, reader = (rootcast.Client(broker["endpoint"]).new_session() for broker in cluster.brokers)
    keys = [f"job/1/{index:05}".ljust(1024, "k") for index in range(10_000)]
    token = writer.commit([rootcast.Operation.put(key, os.urandom(2048)) for key in keys]).token
    freshness = (rootcast.Freshness.at_least if "--control" in sys.argv else rootcast.Freshness.exactly)(token)
    start_time = time.monotonic()
    try:
        reader.get_many(keys, freshness, timeout=30)
    except rootcast.RetryableError as error:
        with open(f"{cluster.directory}/logs/{cluster.brokers[1]['name']}.log") as log:
            warnings = [line.strip() for line in log if "closing a slow connection" in line]
        check_condition(
            False,
            f"the read failed after 30 s: {error}; the broker closed {len(warnings)} connections: {warnings[-1:]}",
        )
    elapsed_seconds = time.monotonic() - start_time
exit_with_result(f"the read took {elapsed_seconds:.1f} s")
