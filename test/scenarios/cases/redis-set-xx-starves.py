"""SET XX of a key that always exists must succeed on a healthy store, while other connections write that key.

Each broker is 2 to 4 ms from its parent. With --control, the other connections write another key.
"""

import sys
import threading

from launcher import Cluster
from lib.scenario import RedisConnection, check_condition, exit_with_result

WRITER_COUNT, COMMAND_COUNT = 16, 20
is_finished = threading.Event()


def write_key(key: str) -> None:
    connection = RedisConnection(cluster.brokers[1])
    while not is_finished.is_set():
        connection.run_command("SET", key, "running")


with Cluster("--brokers", "2", "--link-delay", "2ms+2ms") as cluster:
    cluster.require_success(0, "put", "job/1/state", "running")
    written_key = "job/1/other" if "--control" in sys.argv else "job/1/state"
    for _ in range(WRITER_COUNT):
        threading.Thread(target=write_key, args=[written_key], daemon=True).start()
    client = RedisConnection(cluster.brokers[0])
    for index in range(COMMAND_COUNT):
        reply = client.run_command("SET", "job/1/state", "running", "XX")
        if not check_condition(reply == b"+OK", f"SET XX number {index} failed on a healthy store: {reply}"):
            break
    is_finished.set()
exit_with_result("every SET XX succeeded")
