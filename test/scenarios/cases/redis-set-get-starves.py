"""SET GET must succeed on a healthy store, for as long as other connections write its key.

Each broker is 2 to 4 ms from its parent. With --control, each SET GET connection has its own key.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

CONNECTION_COUNT, COMMAND_COUNT = 16, 150
errors: list[bytes] = []


def swap_values(index: int) -> None:
    connection, key = RedisConnection(cluster.brokers[0]), f"job/1/{index if '--control' in sys.argv else 'state'}"
    for _ in range(COMMAND_COUNT):
        if not errors and (reply := connection.run_command("SET", key, "value", "GET")).startswith(b"-"):
            errors.append(reply)


def overwrite_key() -> None:
    connection = RedisConnection(cluster.brokers[1])
    while not all(swap.done() for swap in swaps):
        connection.run_command("SET", "job/1/state", "value")


with Cluster("--brokers", "2", "--link-delay", "2ms+2ms") as cluster, ThreadPoolExecutor(2 * CONNECTION_COUNT) as pool:
    swaps = [pool.submit(swap_values, index) for index in range(CONNECTION_COUNT)]
    for future in swaps + [pool.submit(overwrite_key) for _ in range(CONNECTION_COUNT)]:
        future.result()
    check_condition(not errors, f"SET GET failed on a healthy store: {errors[:1]}")
exit_with_result("every SET GET succeeded")
