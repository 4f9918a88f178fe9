"""A store whose quota fell by fragmentation must get it back within 30 s after all keys are deleted.

With --control, each round deletes all of its keys, so that no survivor strands a slab.
"""

import json
import os
import sys
import time

from launcher import Deployment, wait_until
from lib.scenario import check_condition, exit_with_result

SURVIVOR_INTERVAL = 1 << 30 if "--control" in sys.argv else 20
TIMEOUT_SECONDS = 30

with Deployment("kv1") as store:
    store.members[0]["argv"].append("--memory-limit=2GiB")
    store.start_store()

    def get_quota_bytes() -> int:
        memory = json.loads(store.require_success(0, "status", "--json")).get("memory", {})
        return memory.get("limit", {}).get("quota_bytes", 0)

    initial_bytes = wait_until(get_quota_bytes, 10)
    for value_bytes in (1000, 2050, 1500, 5000):
        value, batches = os.urandom(value_bytes // 2).hex(), []
        while True:
            keys = [f"d/k/{value_bytes}/{len(batches):05}{index:04}" for index in range(2_000_000 // value_bytes)]
            if store.run_client(0, "txn", input_text="".join(f"put {key} {value}\n" for key in keys))[0]:
                break
            batches.append(keys)
        for keys in batches:
            deletions = [f"delete {key}\n" for index, key in enumerate(keys, 1) if index % SURVIVOR_INTERVAL]
            store.require_success(0, "txn", input_text="".join(deletions))
        time.sleep(1.2)
    store.require_success(0, "delete", "--prefix", "d/k/")
    start_time, lowered_bytes = time.monotonic(), get_quota_bytes()
    while get_quota_bytes() < 0.9 * initial_bytes and time.monotonic() - start_time < TIMEOUT_SECONDS:
        time.sleep(1)
    summary = (
        f"the quota was {initial_bytes >> 20} MiB, fell to {lowered_bytes >> 20} MiB, "
        f"and is {get_quota_bytes() >> 20} MiB {time.monotonic() - start_time:.0f} s after the store was emptied"
    )
    check_condition(get_quota_bytes() >= 0.9 * initial_bytes, summary)
exit_with_result(summary)
