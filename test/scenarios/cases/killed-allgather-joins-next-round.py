"""With a session file, an allgather command that is run again after a crash must resume its round (docs/barriers.md).

Rank 1 is paused for 8 s, so the store drops its value and both ranks repeat the round internally. Rank 0 is killed
after the repetition has completed. Its session file precedes the first round. --control omits the pause of 8 s.
"""

import signal
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    command = ("allgather", "job/1/values", "--size=2")
    rank_0_arguments = (*command, "--rank=0", f"--session={cluster.scratch_directory}/session", "rank0-step1")
    if "--control" in sys.argv:
        rank_0 = cluster.start_client(0, *rank_0_arguments)
        time.sleep(1)
        rank_0.send_signal(signal.SIGSTOP)
        rank_1 = cluster.start_client(0, *command, "--rank=1", "rank1-step1")
    else:
        rank_1 = cluster.start_client(0, *command, "--rank=1", "rank1-step1")
        for delay_seconds, signal_number in (1, signal.SIGSTOP), (8, signal.SIGCONT), (1, signal.SIGSTOP):
            time.sleep(delay_seconds)
            rank_1.send_signal(signal_number)
        rank_0 = cluster.start_client(0, *rank_0_arguments)
        time.sleep(1)
        rank_0.send_signal(signal.SIGSTOP)
        rank_1.send_signal(signal.SIGCONT)
    first_values = rank_1.communicate(timeout=20)[0].split()
    check_condition(first_values == ["rank0-step1", "rank1-step1"], f"rank 1 got {first_values} in step 1")
    rank_0.kill()
    rank_0.wait()
    rank_1 = cluster.start_client(0, *command, "--rank=1", "--timeout=3s", "rank1-step2")
    resumed_values = cluster.run_client(0, *rank_0_arguments, timeout="3s")[1].split()
    check_condition(resumed_values == first_values, f"the rerun of step 1 printed {resumed_values}")
    second_values = rank_1.communicate(timeout=20)[0].split()
    check_condition(not second_values, f"rank 1 got {second_values} in step 2, which rank 0 never entered")
exit_with_result("the rerun printed the values of its own round")
