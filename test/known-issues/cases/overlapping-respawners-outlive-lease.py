#!/usr/bin/env python3
"""All descendants of a killed `lease run` must have ended before its lease expires.

In each of 12 chains a process ignores SIGTERM, forks a successor at once and exits 20 ms later, for at most 14 s.
With --control the processes spin and do not fork. Needs a C compiler.
"""

import subprocess
import sys
from pathlib import Path

from lib.scenario import Cluster, check_condition, exit_with_result, wait_until

ATTEMPT_COUNT = 2 if "--control" in sys.argv else 4
IDLE_PROCESS_COUNT = 1000
SOURCE = r"""
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
    time_t deadline = time(NULL) + 14;
    int chain_count = 0;
    signal(SIGTERM, SIG_IGN);
    while (chain_count < 12 && fork() > 0) chain_count++;
    if (chain_count == 12) {
        puts("started");
        fflush(stdout);
        return sleep(14);
    }
    while (time(NULL) < deadline) {
        if (access("expired", F_OK) == 0) return puts("running") < 0;
        if (argument_count == 1 && fork() > 0) {
            usleep(20000);
            _exit(0);
        }
    }
}"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    program = cluster.scratch.name + "/respawn"
    subprocess.run(["cc", "-O2", "-static", "-x", "c", "-o", program, "-"], input=SOURCE, text=True, check=True)
    for _ in range(IDLE_PROCESS_COUNT):
        cluster.start_process(["sleep", "120"])
    marker = Path(cluster.scratch.name, "expired")
    script = 'rootcast put job/1/lock held --lease "$ROOTCAST_LEASE" >/dev/null && exec "$@"'
    for attempt in range(1, ATTEMPT_COUNT + 1):
        arguments = ["lease", "run", "--ttl", "1s", "--", "sh", "-c", script, "sh", program, *sys.argv[1:]]
        holder = cluster.start_client(0, *arguments, cwd=cluster.scratch.name)
        assert holder.stdout.readline() == "started\n"
        holder.kill()
        assert wait_until(lambda: cluster.run_client(0, "get", "job/1/lock")[0] == 1, 20)
        marker.touch()
        output = holder.stdout.read()
        marker.unlink()
        if not check_condition(output == "", f"in attempt {attempt} a descendant ran after the lease had expired"):
            break
exit_with_result(f"all descendants ended before the lease in {ATTEMPT_COUNT} attempts")
