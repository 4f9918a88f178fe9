"""A voter whose data fits once in its limit must return after an outage in which the leader has truncated its log.

The follower has an RLIMIT_DATA of 1 GiB and 450 MiB of entries, and starts the threads of a machine with 64 cores.
With --control, it misses only a few commits.
"""

import os
import subprocess
import sys

from launcher import Deployment, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result

KEY_COUNT, BATCH_SIZE = 27_000, 500
MISSED_COMMIT_COUNT = 2 if "--control" in sys.argv else 200
VALUE = os.urandom(8192).hex()
FOLLOWER_WRAPPER = ["env", "GOMAXPROCS=64", "prlimit", f"--data={1 << 30}"]

with Deployment("kv1", "kv2", "kv3") as store:
    follower = store.members[2]

    def put_batch(start: int) -> None:
        transaction = "".join(f"put d/{index:012} {VALUE}\n" for index in range(start, start + BATCH_SIZE))
        store.require_success(0, "txn", input_text=transaction)

    def start_follower() -> subprocess.Popen:
        with open(f"{store.directory}/logs/kv3.log", "ab") as log:
            process = store.start_process([*FOLLOWER_WRAPPER, *follower["argv"]], stderr=log)
        follower["pid"] = process.pid
        return process

    def has_caught_up() -> bool:
        versions = [member.get("version") for member in store.get_member_statuses().values()]
        return len(versions) == 3 and len(set(versions)) == 1 and store.wait_for_members(1)

    store.start_store()
    for start in range(0, KEY_COUNT, BATCH_SIZE):
        put_batch(start)
    store.kill_nodes(follower)
    start_follower()
    if not wait_until(has_caught_up, 30):
        abort_scenario("the follower did not open the store")
    store.kill_nodes(follower)
    for _ in range(MISSED_COMMIT_COUNT):
        put_batch(0)
    for attempt in range(2):
        process = start_follower()
        wait_until(lambda process=process: process.poll() is not None or has_caught_up(), 40)
        causes = [line[:330] for line in store.read_log(follower) if "out of memory" in line][-1:]
        check_condition(has_caught_up(), f"start {attempt} has exit status {process.poll()}: {causes}")
        store.kill_nodes(follower)
exit_with_result("the follower caught up")
