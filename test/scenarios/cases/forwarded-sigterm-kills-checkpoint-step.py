"""A step that a handler starts gets no SIGTERM, also if the rank's wrapper has forwarded the signal.

Each of 32 ranks is a shell script that forwards its SIGTERM to its program. The program tolerates any number of
them. After the first it runs a checkpoint step of 0.5 s, and prints how that ended. With --control, the wrapper
forwards nothing.
"""

import collections
import subprocess
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

JOB_COUNT, RANK_COUNT = 5, 32
PROGRAM_SOURCE = r"""
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static void note_preemption(int number) {}

int main(void) {
  sigaction(SIGTERM, &(struct sigaction){.sa_handler = note_preemption, .sa_flags = SA_RESTART}, NULL);
  if (write(1, "ready\n", 6) < 0) return 1;
  pause();
  if (fork() == 0) execlp("sleep", "sleep", "0.5", NULL);
  int status;
  wait(&status);
  puts(status == 0 ? "saved" : WTERMSIG(status) == SIGTERM ? "killed" : "failed");
}
"""
FORWARDING = "" if "--control" in sys.argv else "kill -TERM $!;"

with Cluster("--members", "1", "--brokers", "1") as cluster:
    program = cluster.scratch_directory + "/program"
    subprocess.run(["cc", "-x", "c", "-o", program, "-"], input=PROGRAM_SOURCE, text=True, check=True)
    wrapper = f"trap '{FORWARDING} wait' TERM; {program} & wait"
    outcomes = collections.Counter()
    for _ in range(JOB_COUNT):
        launcher = cluster.start_client(0, "exec", "-n", str(RANK_COUNT), "--pmix-helper=", "--", "sh", "-c", wrapper)
        for _ in range(RANK_COUNT):
            assert launcher.stdout.readline() == "ready\n"
        time.sleep(0.3)
        launcher.terminate()
        outcomes.update(launcher.stdout.read().split())
        launcher.wait()
    check_condition(not outcomes["killed"], f"SIGTERM killed {outcomes['killed']} checkpoint steps: {dict(outcomes)}")
exit_with_result(f"the programs printed {dict(outcomes)}")
