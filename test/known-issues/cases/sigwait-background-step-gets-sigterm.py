#!/usr/bin/env python3
"""`lease run` must not send SIGTERM to a checkpoint step that a program starts after sigwait(3), just before it exits.

With --control the program receives SIGTERM with a handler. Needs a C compiler.
"""

import subprocess
import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result

ATTEMPT_COUNT = 20
SOURCE = r"""
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
void handle_signal(int number) {}
int main(int argument_count, char **arguments) {
    sigset_t blocked, original;
    int number;
    sigemptyset(&blocked);
    sigaddset(&blocked, SIGTERM);
    sigprocmask(SIG_BLOCK, &blocked, &original);
    if (argument_count > 1) signal(SIGTERM, handle_signal);
    puts("started");
    fflush(stdout);
    if (argument_count > 1) sigsuspend(&original);
    else sigwait(&blocked, &number);
    if (fork() > 0) _exit(0);
    signal(SIGTERM, SIG_DFL);
    sigprocmask(SIG_SETMASK, &original, NULL);
    usleep(700000);
    return puts("completed") < 0;
}"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    program = cluster.scratch.name + "/checkpoint"
    subprocess.run(["cc", "-O2", "-static", "-x", "c", "-o", program, "-"], input=SOURCE, text=True, check=True)
    killed_count = 0
    for _ in range(ATTEMPT_COUNT):
        holder = cluster.start_client(0, "lease", "run", "--", program, *sys.argv[1:])
        assert holder.stdout.readline() == "started\n"
        time.sleep(0.3)
        holder.terminate()
        killed_count += holder.communicate(timeout=20)[0] != "completed\n"
    check_condition(killed_count == 0, f"{killed_count} of {ATTEMPT_COUNT} checkpoint steps did not complete")
exit_with_result(f"all {ATTEMPT_COUNT} checkpoint steps completed")
