"""A learner that exits at each start must not keep the lock of a killed holder from passing on.

The learner runs release 0.9.0, so it refuses the store's checkpoint. It is restarted after 2 s, as by the systemd unit.
With --control, it stays down after its first exit.
"""

import signal
import sys
import time

from launcher import ROOTCAST, Deployment, allocate_address, wait_until
from lib.releases import get_release_path
from lib.scenario import check_condition, exit_with_result, wait_for_exit

TTL_SECONDS = 5
MAX_DELAY_SECONDS = TTL_SECONDS + 7 + 15

with Deployment("kv1", "kv2", "kv3") as store:
    store.start_store()
    assert wait_until(lambda: '"feature_level":8' in store.run_client(0, "status", "--json")[1].replace(" ", ""), 20)
    holder = store.start_client(0, "lock", "locks/a", f"--ttl={TTL_SECONDS}s", "--", "sh", "-c", "echo; sleep 100")
    assert holder.stdout.readline(), "the holder has not started"
    kv4 = store.describe_member("kv4", allocate_address())
    store.run_admin("member", "add", f"kv4={kv4['address']}", "--learner", timeout="1s")
    holder.send_signal(signal.SIGKILL)
    waiter = store.start_client(1, "lock", "locks/a", "--", "true")
    store.executable, start_count = get_release_path("0.9.0"), 0
    deadline = time.monotonic() + MAX_DELAY_SECONDS
    while wait_for_exit(waiter, 2) is None and time.monotonic() < deadline:
        if start_count == 0 or "--control" not in sys.argv:
            store.start_nodes(kv4)
            assert wait_for_exit(kv4["process"], 20) == 2, "kv4 has not refused the store"
            start_count += 1
    store.executable = ROOTCAST
    election_count = sum("reason=new_term" in line and 'leader=""' in line for line in store.read_log(store.members[0]))
    print(f"{start_count} starts of kv4, {election_count} new terms")
    check_condition(waiter.poll() == 0, f"the lock has not passed on {MAX_DELAY_SECONDS} s after its holder's death")
exit_with_result("the lock has passed on")
