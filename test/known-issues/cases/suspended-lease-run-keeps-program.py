"""`lease run` must end its program within 5 s once the lease may be lost.

The process group of `lease run` gets SIGTSTP, as from Ctrl-Z. The program runs under timeout(1), which starts its own
group. With --control the broker is killed instead, which also loses the lease.
"""

import contextlib
import os
import signal
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result, get_process_state, wait_for_exit, wait_until

IS_CONTROL = "--control" in sys.argv
HOLDER_SCRIPT = """rootcast put locks/a first --lease "$ROOTCAST_LEASE" >/dev/null &&
timeout 60 sh -c 'echo $$; while :; do echo write >>"$0"; sleep 0.1; done' "$0"; echo finished"""

with Cluster("--brokers", "2") as cluster:
    log_path = cluster.scratch.name + "/log"
    holder = cluster.start_client(
        0, "lease", "run", "--ttl", "3s", "--", "sh", "-c", HOLDER_SCRIPT, log_path, process_group=0
    )
    worker_pid = int(holder.stdout.readline())
    if IS_CONTROL:
        cluster.kill_nodes(cluster.brokers[0])
    else:
        os.killpg(holder.pid, signal.SIGTSTP)
    assert wait_until(
        lambda: cluster.run_client(1, "txn", input_text="if-absent locks/a\nput locks/a second\n")[0] == 0, 20
    )
    time.sleep(10)
    earlier_size = os.path.getsize(log_path)
    time.sleep(1)
    check_condition(
        os.path.getsize(log_path) == earlier_size,
        f"process {worker_pid} (state {get_process_state(worker_pid)}) "
        "of the first holder still writes 10 s after its lease expired and a second holder took locks/a",
    )
    with contextlib.suppress(ProcessLookupError):
        os.killpg(holder.pid, signal.SIGCONT)
    wait_for_exit(holder, 10)
exit_with_result("the first holder's processes had ended")
