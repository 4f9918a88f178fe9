"""One client's ROOTCAST.WAITKEY must not make a broker's restart fail the barrier of another client.

go-redis waits in a barrier. Another connection has sent SET and ROOTCAST.WAITKEY in one pipeline. The broker gets
SIGTERM, and starts again once it has exited. With --control, that connection awaits the SET's reply before it waits.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time

from launcher import Cluster, wait_for_exit
from lib.programs import build_go_program
from lib.scenario import RedisConnection, check_condition, exit_with_result

with tempfile.TemporaryDirectory() as directory, Cluster("--members", "1", "--brokers", "1") as cluster:
    [broker] = cluster.brokers
    argv = [build_go_program(directory), broker["resp_socket"]]
    client = cluster.start_process(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    client.stdout.readline()
    waiter = RedisConnection(broker)
    (waiter.run_command if "--control" in sys.argv else waiter.send_command)("SET", "job/2/address/0", "host0")
    waiter.send_command("ROOTCAST.WAITKEY", "job/2/address/1", 60000)
    time.sleep(0.5)
    start_time = time.monotonic()
    os.kill(broker["pid"], signal.SIGTERM)
    wait_for_exit(broker["pid"], 15)
    stop_seconds = time.monotonic() - start_time
    cluster.start_nodes(broker)
    cluster.run_client(0, "barrier", "job/1/start", "--rank", "1", "--size", "2", timeout="5s")
    error = client.stdout.read().strip()
    check_condition(error == "<nil>", f"the barrier failed during a stop of {stop_seconds:.1f} s: {error}")
exit_with_result("the barrier completed after the restart")
