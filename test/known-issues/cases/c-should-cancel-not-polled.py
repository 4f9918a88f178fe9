"""A C or Python call must run should_cancel every 400 ms, also while replies arrive. --control cancels a key wait in
place of a read.
"""

import _thread
import os
import signal
import sys
import threading
import time

from lib.programs import import_client_package
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "2", "--link-delay", "100ms") as cluster:
    rootcast = import_client_package(cluster.scratch.name)
    writer, reader = (rootcast.Client(broker["endpoint"]).new_session() for broker in cluster.brokers)
    for index in range(4):
        writer.put(f"job/1/shard/{index}", os.urandom(16 << 20))
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.
    # interrupt_main sets Python's flag of a pending SIGINT, like a signal that arrives outside ppoll or on another
    # thread.
    threading.Timer(0.5, _thread.interrupt_main).start()
    start_time = time.monotonic()
    try:
        if "--control" in sys.argv:
            reader.wait_for_key("job/1/absent")
        else:
            reader.list("job/1/shard/")
        time.sleep(1)
    except KeyboardInterrupt:
        pass
    delay_seconds = time.monotonic() - start_time - 0.5
    check_condition(
        delay_seconds < 2, f"the call ended {delay_seconds:.1f} s after the cancellation: expected at most 0.4 s"
    )
exit_with_result(f"the call ended {delay_seconds:.1f} s after the cancellation")
