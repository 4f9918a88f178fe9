"""A store that release 0.9.0 opens under RLIMIT_DATA must open under the same limit after an upgrade.

The store exceeds its quota, and has 1.5M keys with a TTL. With --control, GOMEMLIMIT keeps the upgraded member's heap
near its live size.
"""

import os
import sys

from launcher import ROOTCAST, wait_until
from lib.machines import Machines, is_running
from lib.releases import get_release_path
from lib.scenario import MEBIBYTE, check_condition, exit_with_result

LIMIT_BYTES = 1200 * MEBIBYTE


def write_keys(prefix: str, key_count: int, suffix: str) -> None:
    for start in range(0, key_count, 50_000):
        lines = (f"put {prefix}{index:012d} {suffix}\n" for index in range(start, start + 50_000))
        store.require_success(0, "txn", input_text="".join(lines))


def restart_under_limit(executable: str) -> bool:
    """Return whether the member then confirms a deletion."""
    store.kill_nodes(member)
    argv = ["prlimit", f"--data={LIMIT_BYTES}", executable, *member["argv"][1:]]
    with open(f"{store.directory}/logs/kv1.log", "ab") as log:
        member["process"] = store.start_process(argv, stdout=log, stderr=log)
    member["pid"] = member["process"].pid
    wait_until(lambda: not is_running(member) or store.run_client(0, "delete", "absent", timeout="1s")[0] == 0, 90)
    return store.run_client(0, "delete", "absent", timeout="3s")[0] == 0


with Machines("kv1") as store:
    (member,) = store.members
    store.executable = get_release_path("0.9.0")
    member["argv"] += ["--checkpoint-bytes", str(1 << 32)]  # Each start then replays the same log.
    store.start_store()
    write_keys("t/", 1_500_000, "x" * 8 + " --ttl 10h")
    write_keys("p/", 3_000_000, "x" * 150)
    assert restart_under_limit(store.executable), "release 0.9.0 does not open the store"
    if "--control" in sys.argv:
        os.environ["GOMEMLIMIT"] = "140MiB"
    is_serving = restart_under_limit(ROOTCAST)
    check_condition(is_serving, f"the upgraded member does not open the store: {store.read_log(member)[-1]}")
exit_with_result("the upgraded member serves")
