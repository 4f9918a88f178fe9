"""`lease run` must leave no process behind, even if it is killed.

SIGKILL goes to its process group, as from `kill -9 %1` or `timeout -s KILL`, or to its supervisor alone, as from the
out-of-memory killer. With --control it goes only to the first process of `lease run`.
"""

import os
import signal
import subprocess
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result, get_process_state, wait_until

IS_CONTROL = "--control" in sys.argv
HOLDER_SCRIPT = (
    'rootcast put "$0" first --lease "$ROOTCAST_LEASE" >/dev/null && $1 sh -c \'echo $$; exec sleep 60\'; echo finished'
)

with Cluster("--brokers", "2") as cluster:
    for target, wrapper in (("group", "timeout 60"), ("supervisor", "")):
        key = "locks/" + target
        holder = cluster.start_client(
            0, "lease", "run", "--ttl", "3s", "--", "sh", "-c", HOLDER_SCRIPT, key, wrapper, process_group=0
        )
        worker_pid = int(holder.stdout.readline())
        if IS_CONTROL:
            holder.kill()
        elif target == "group":
            os.killpg(holder.pid, signal.SIGKILL)
        else:
            os.kill(int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(holder.pid)])), signal.SIGKILL)
        assert wait_until(
            lambda key=key: cluster.run_client(1, "txn", input_text=f"if-absent {key}\nput {key} second\n")[0] == 0, 20
        )
        time.sleep(8)
        if not check_condition(
            not get_process_state(worker_pid),
            f"after SIGKILL to the {target}, process {worker_pid} of the first "
            f"holder still runs 8 s after a second holder took {key}",
        ):
            os.kill(worker_pid, signal.SIGKILL)
exit_with_result("no process was left")
