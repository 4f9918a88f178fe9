"""A write that the client sent before it read all replies of a failed pipeline must be refused.

The client sends a barrier that aborts and a GET of 100 kB. It reads the failure and 90 kB of the value, sends a
write, and reads the rest. With --control, it sends the write after the failure's line.
The broker is paused meanwhile, which makes the race deterministic.
"""

import os
import signal
import sys
import time

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

TRIAL_COUNT, VALUE_BYTES = 10, 100_000
REPLY_BYTES = VALUE_BYTES + len(str(VALUE_BYTES)) + 5
FIRST_READ_BYTES = 0 if "--control" in sys.argv else 90_000

with Cluster("--members", "1", "--brokers", "1") as cluster:
    [broker] = cluster.brokers
    RedisConnection(broker).run_command("SET", "value", "x" * VALUE_BYTES)
    for index in range(TRIAL_COUNT):
        connection = RedisConnection(broker)  # The failure ends it.
        connection.socket.sendall(b"ROOTCAST.BARRIER job/ready/%d 0 2 10\r\nGET value\r\n" % index)
        time.sleep(0.7)
        os.kill(broker["pid"], signal.SIGSTOP)
        time.sleep(0.01)
        connection.reader.readline()
        connection.reader.read(FIRST_READ_BYTES)
        connection.send_command("SET", f"job/done/{index}", "1")
        connection.reader.read(REPLY_BYTES - FIRST_READ_BYTES)
        os.kill(broker["pid"], signal.SIGCONT)
        connection.reader.readline()
    time.sleep(0.5)  # The last write would commit meanwhile.
    applied_count = len(cluster.require_success(0, "list", "job/done/").splitlines())
    message = f"{applied_count} of {TRIAL_COUNT} writes behind the aborted barrier were applied"
    check_condition(applied_count == 0, message)
exit_with_result("every write behind the aborted barrier was refused")
