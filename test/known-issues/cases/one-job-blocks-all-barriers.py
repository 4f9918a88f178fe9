"""One restricted user opens about 150 barriers with large sizes, and no other job can open a barrier."""

import sys

from lib.scenario import Cluster, abort_scenario, check_condition, exit_with_result, wait_until
from lib.users import finish_process, prepare_cluster, require_admin, start_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


OPEN_ROUND_BYTES, ROUND_OVERHEAD_BYTES, MAX_SIZE = 64 << 20, 160, 1 << 22
with Cluster("--brokers", "2") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER, "--quota", "1KiB")
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER)
    # Each round takes as much as the store admits: at most a quarter of the free bytes.
    free_bytes, waiting = OPEN_ROUND_BYTES, []
    while (bitset_bytes := min(free_bytes // 4 - ROUND_OVERHEAD_BYTES - len("job/1/0/000"), MAX_SIZE // 8)) > 0:
        name, size = f"job/1/0/{len(waiting):03}", 2 if IS_CONTROL else 8 * bitset_bytes
        waiting.append(
            start_as_user(cluster, FIRST_USER, 0, "barrier", name, "--rank", 0, "--size", size, "--timeout", "100s")
        )
        free_bytes -= ROUND_OVERHEAD_BYTES + len(name) + bitset_bytes
        if (free_bytes < 4 << 20 or len(waiting) % 25 == 0) and not wait_until(
            lambda: f"Open barriers: {len(waiting)}\n" in cluster.run_client(0, "job", "inspect", "job/1/0/")[1], 10
        ):
            abort_scenario(
                f"barrier {name} of size {size} did not open: "
                + cluster.run_client(0, "job", "inspect", "job/1/0/")[1][:200]
            )
    print(
        f"user {FIRST_USER} waits at {len(waiting)} barriers:",
        cluster.run_client(0, "job", "inspect", "job/1/0/")[1].splitlines()[0],
    )
    for user in (SECOND_USER, 0):
        ranks = [
            start_as_user(cluster, user, 1, "barrier", "job/2/0/ready", "--rank", rank, "--size", 2, "--timeout", "5s")
            for rank in range(2)
        ]
        results = [finish_process(rank) for rank in ranks]
        print(f"barrier of job 2 as user {user}:", results[0])
        check_condition(
            all(status == 0 for status, _ in results), f"both ranks of user {user} arrived, and were not released"
        )
exit_with_result("the other job's barrier was released")
