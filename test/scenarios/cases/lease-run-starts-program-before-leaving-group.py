"""SIGKILL to the process group of "lease run" must end the program's descendants, even just after its start.

strace delays each setpgid by 1 s, as a busy machine can. With --control, the signal follows that delay.
"""

import os
import signal
import sys
import time
from subprocess import PIPE

from launcher import Cluster, get_thread_states, wait_until
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    tracer = ["strace", "-DD", "-f", "-qq", "-o", "/dev/null", "--trace=setpgid", "--inject=setpgid:delay_enter=1s"]
    program = ["sh", "-c", "setsid sh -c 'echo $$; exec sleep 60' & wait"]
    argv = [*tracer, cluster.executable, "lease", "run", *program]
    holder = cluster.start_process(argv, env=cluster.build_environment(0), stdout=PIPE, process_group=0)
    descendant_pid = int(holder.stdout.readline())
    time.sleep(2 if "--control" in sys.argv else 0)
    os.killpg(holder.pid, signal.SIGKILL)
    has_ended = wait_until(lambda: not get_thread_states(descendant_pid), 10)
    check_condition(has_ended, "a descendant in its own session outlived the supervisor")
exit_with_result("the descendant ended")
