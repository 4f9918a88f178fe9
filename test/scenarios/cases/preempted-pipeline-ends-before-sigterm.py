"""A preempted pipeline's consumer gets SIGTERM, and does not take the death of its producer for the end of its input.

Each of 16 ranks runs `producer | wrapper`, and the wrapper is a shell script whose child is the consumer. The
consumer prints "checkpoint" on SIGTERM, and "complete" at the end of its input. With --control, the wrapper starts
the consumer with exec.
"""

import collections
import subprocess
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

JOB_COUNT, RANK_COUNT = 5, 16
CONSUMER_SOURCE = r"""
#include <signal.h>
#include <unistd.h>

static void write_checkpoint(int number) { _exit(write(1, "checkpoint\n", 11) < 0); }

int main(void) {
  signal(SIGTERM, write_checkpoint);
  if (write(1, "ready\n", 6) < 0) return 1;
  for (char byte; read(0, &byte, 1) > 0;) continue;
  return write(1, "complete\n", 9) < 0;
}
"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    consumer = cluster.scratch_directory + "/consumer"
    subprocess.run(["cc", "-x", "c", "-o", consumer, "-"], input=CONSUMER_SOURCE, text=True, check=True)
    wrapper = f"exec {consumer}" if "--control" in sys.argv else f"{consumer}; exit"
    outcomes = collections.Counter()
    for _ in range(JOB_COUNT):
        launcher = cluster.start_client(
            0, "exec", "-n", str(RANK_COUNT), "--pmix-helper=", "--", "sh", "-c", f"sleep 300 | sh -c '{wrapper}'"
        )
        for _ in range(RANK_COUNT):
            assert launcher.stdout.readline() == "ready\n"
        time.sleep(0.3)
        launcher.terminate()
        outcomes.update(launcher.stdout.read().split())
        launcher.wait()
    check_condition(
        not outcomes["complete"],
        f"{outcomes['complete']} consumers took the preemption for the end of their input: {dict(outcomes)}",
    )
exit_with_result(f"the consumers printed {dict(outcomes)}")
