"""A leader with a slow link abandons every handover while clients write values of 2 MB, so it keeps leading.

Its links to the followers share 800 kB/s.
With --control, the writers send about as many bytes in values of 30 kB.
"""

import sys
import time

from launcher import Cluster, wait_until
from lib.proxy import SharedUplink
from lib.scenario import abort_scenario, check_condition, exit_with_result, get_metric
from lib.writers import start_writers

VALUE_BYTES = 30_000 if "--control" in sys.argv else 2_000_000
BYTES_PER_SECOND, CHUNK_BYTES, WRITER_COUNT, OBSERVATION_SECONDS = 800_000, 5000, 4, 20

with Cluster("--brokers", "2") as cluster:
    leader, *followers = cluster.members
    uplink = SharedUplink(followers, BYTES_PER_SECOND, CHUNK_BYTES)
    cluster.restart_nodes(leader, flags=uplink.flags)
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    start_writers(cluster, WRITER_COUNT, VALUE_BYTES, large_index=0, small_index=1)
    time.sleep(8)  # A new leader does not hand over for 5 s, nor during a burst of load.
    uplink.is_limited = True
    start_time = time.monotonic()
    has_handed_over = wait_until(lambda: not get_metric(leader, "rootcast_member_is_leader"), OBSERVATION_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    ranks = [
        cluster.start_client(rank, "barrier", "job/2/step", "--rank", str(rank), "--size", "2", "--timeout", "20s")
        for rank in range(2)
    ]
    statuses = [process.wait() for process in ranks]
    with open(f"{cluster.directory}/logs/{leader['name']}.log") as file:
        attempt_count = file.read().count("handing over leadership")
    role = "leader" if get_metric(leader, "rootcast_member_is_leader") else "follower"
    check_condition(
        has_handed_over,
        f"the slow leader still led after {OBSERVATION_SECONDS} s; a barrier then exited with {statuses}; "
        f"after {time.monotonic() - start_time:.0f} s its role is {role}, and it has started {attempt_count} handovers",
    )
exit_with_result(f"the slow leader handed over after {elapsed_seconds:.1f} s")
