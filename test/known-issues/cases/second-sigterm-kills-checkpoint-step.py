#!/usr/bin/env python3
"""One SIGTERM to a job must not end the step that its program's SIGTERM handler starts.

The job nests `lease run` and `exec`, or the signal goes to the process group of `lease run`.
With --control nothing is nested, and the signal goes only to the command.
"""

import os
import signal
import sys
import time

from lib.scenario import ROOTCAST, Cluster, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
ATTEMPT_COUNT = 3
LEASE_RUN = ["lease", "run", "--"]
EXEC = ["exec", "-n", "1", "--pmix-helper=", "--prefix", "job/1/{index}/", "--"]
# Each variant has the outer command, the inner command, and the function that sends SIGTERM.
VARIANTS = {
    "exec in lease run": (LEASE_RUN, [ROOTCAST, *EXEC], os.kill),
    "lease run in exec": (EXEC, [ROOTCAST, *LEASE_RUN], os.kill),
    "lease run in lease run": (LEASE_RUN, [ROOTCAST, *LEASE_RUN], os.kill),
    "process group of lease run": (LEASE_RUN, [], os.killpg),
}
PROGRAM = """
import signal, subprocess, sys
def write_checkpoint(*_):
    signal.signal(signal.SIGTERM, lambda *_: None)
    print(subprocess.call(["sleep", "1"]), flush=True)
    sys.exit(0)
signal.signal(signal.SIGTERM, write_checkpoint)
print("started", flush=True)
signal.pause()"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    for name, (outer_command, inner_command, send_signal) in VARIANTS.items():
        step_statuses: list[str] = []
        for _ in range(ATTEMPT_COUNT):
            command = outer_command if IS_CONTROL else outer_command + inner_command
            arguments = [argument.format(index=len(cluster.processes)) for argument in command]
            job = cluster.start_client(0, *arguments, sys.executable, "-c", PROGRAM, start_new_session=True)
            assert job.stdout.readline() == "started\n"
            time.sleep(0.5)
            (os.kill if IS_CONTROL else send_signal)(job.pid, signal.SIGTERM)
            step_statuses.append(job.communicate(timeout=20)[0].strip())
        check_condition(set(step_statuses) == {"0"}, f"{name}: the steps have the statuses {step_statuses}, expected 0")
exit_with_result("all checkpoint steps completed")
