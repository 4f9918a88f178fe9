"""A background step gets no SIGTERM if the process that starts it has taken its signal with sigwait in a second
thread.

Each of 32 ranks is a shell script that waits for its program. The program starts a checkpoint step of 0.5 s, and
exits. With --control, the main thread calls sigwait.
"""

import collections
import subprocess
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

JOB_COUNT, RANK_COUNT = 5, 32
PROGRAM_SOURCE = r"""
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

static sigset_t signals;

static void *handle_preemption(void *unused) {
  int number;
  if (write(1, "ready\n", 6) < 0) _exit(1);
  sigwait(&signals, &number);
  if (fork() == 0) {
    sigprocmask(SIG_UNBLOCK, &signals, NULL);
    usleep(500000);
    _exit(write(1, "saved\n", 6) < 0);
  }
  _exit(0);
}

int main(int count, char **arguments) {
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  if (count > 1) handle_preemption(NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, handle_preemption, NULL);
  for (;;) pause();
}
"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    program = cluster.scratch_directory + "/program"
    subprocess.run(["cc", "-pthread", "-x", "c", "-o", program, "-"], input=PROGRAM_SOURCE, text=True, check=True)
    wrapper = f"trap : TERM; {program} {'main' * ('--control' in sys.argv)}; exit"
    outcomes = collections.Counter()
    for _ in range(JOB_COUNT):
        launcher = cluster.start_client(0, "exec", "-n", str(RANK_COUNT), "--pmix-helper=", "--", "sh", "-c", wrapper)
        for _ in range(RANK_COUNT):
            assert launcher.stdout.readline() == "ready\n"
        time.sleep(0.3)
        launcher.terminate()
        outcomes.update(launcher.stdout.read().split())
        launcher.wait()
    step_count = JOB_COUNT * RANK_COUNT
    check_condition(
        outcomes["saved"] == step_count,
        f"SIGTERM killed {step_count - outcomes['saved']} of {step_count} checkpoint steps",
    )
exit_with_result(f"all {step_count} steps completed")
