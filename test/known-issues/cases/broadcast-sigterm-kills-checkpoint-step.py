#!/usr/bin/env python3
"""A SIGTERM that reaches a command and its program together must not end the step that the program's handler starts.

The signal goes to the rank and the launcher of `exec`, or to the group of `lease run`.
With --control the signal goes only to the command.
"""

import os
import signal
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result

ATTEMPT_COUNT = 3
IDLE_PROCESS_COUNT = 500
COMMANDS = {
    "exec": ["exec", "-n", "1", "--pmix-helper=", "--prefix", "job/1/{index}/", "--"],
    "lease run": ["lease", "run", "--"],
}
PROGRAM = """
import os, signal, subprocess, sys
def write_checkpoint(*_):
    signal.signal(signal.SIGTERM, lambda *_: None)
    print(subprocess.call(["sleep", "1"]), flush=True)
    sys.exit(0)
signal.signal(signal.SIGTERM, write_checkpoint)
print(os.getpid(), flush=True)
signal.pause()"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    for _ in range(IDLE_PROCESS_COUNT):
        cluster.start_process(["sleep", "120"])
    for name, command in COMMANDS.items():
        step_statuses: list[str] = []
        for _ in range(ATTEMPT_COUNT):
            arguments = [argument.format(index=len(cluster.processes)) for argument in command]
            job = cluster.start_client(0, *arguments, sys.executable, "-c", PROGRAM, start_new_session=True)
            program_group_id = os.getpgid(int(job.stdout.readline()))
            time.sleep(0.5)
            for target in {job.pid} if "--control" in sys.argv else {-program_group_id, -job.pid}:
                os.kill(target, signal.SIGTERM)
            step_statuses.append(job.communicate(timeout=20)[0].strip())
        check_condition(set(step_statuses) == {"0"}, f"{name}: the steps have the statuses {step_statuses}, expected 0")
exit_with_result("all checkpoint steps completed")
