"""A Go client with two endpoints keeps a lease of 3 s when its first broker is paused, as in release 0.9.0.

The client has put 4,000 bytes, so its first renewal dials another connection. With --control, it has put 1,000 bytes.
"""

import signal
import subprocess
import sys
import tempfile

from launcher import Cluster
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result

with tempfile.TemporaryDirectory() as directory, Cluster("--members", "1", "--brokers", "2") as cluster:
    argv = [build_go_program(directory), *sys.argv[1:]]
    program = cluster.start_process(argv, env=cluster.build_environment(0, 1), stdout=subprocess.PIPE, text=True)
    assert program.stdout.readline() == "granted\n"
    cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[0])
    lease_error = program.stdout.readline().strip()
    cluster.signal_nodes(signal.SIGCONT, cluster.brokers[0])
    check_condition(lease_error == "<nil>", f"the lease was lost: {lease_error}")
exit_with_result("the lease outlasted the failover")
