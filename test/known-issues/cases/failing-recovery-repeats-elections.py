"""A rebooted member whose disk is full must cost the healthy majority one election, not one for each attempt.

member3's data directory is on a tmpfs that fills up. The member is then restarted without its witness, as after a
reboot. With --witness, its data directory has space, and the file system of its witness is full instead. With
--control, the disk is full and the member is restarted, but keeps its witness. Needs root.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time

from lib.scenario import (
    Cluster,
    RedisConnection,
    abort_scenario,
    check_condition,
    exit_with_result,
    get_metric,
    wait_until,
)

OBSERVATION_SECONDS = 30
is_control, fills_witness = "--control" in sys.argv, "--witness" in sys.argv


def fill_file_system(directory: str) -> None:
    with contextlib.suppress(OSError), open(directory + "/filler", "wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))


with Cluster("--brokers", "1") as cluster, contextlib.ExitStack() as cleanup:
    *healthy, faulty = cluster.members
    mount = cluster.directory + "/mount"
    os.mkdir(mount)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12m,mode=0700", "none", mount], check=True)
    cleanup.callback(subprocess.run, ["umount", "-l", mount])
    cleanup.callback(cluster.kill_nodes, faulty)
    cluster.kill_nodes(faulty)
    if fills_witness:
        fill_file_system(mount)
        faulty["argv"] += ["--witness-dir", mount + "/witness"]
    else:
        shutil.copytree(faulty["data_dir"], mount + "/data")
        faulty["argv"] += ["--data-dir", mount + "/data"]
        cluster.start_nodes(faulty)
        cluster.wait_for_members()
        connection = RedisConnection(cluster.brokers[0])
        for _ in range(100):
            connection.run_command("SET", "job/1/state", os.urandom(400_000))
        if not wait_until(lambda: get_metric(faulty, "rootcast_member_disk_failures_total"), 5):
            abort_scenario("the disk did not fail")
        cluster.kill_nodes(faulty)
        if not is_control:
            shutil.rmtree(faulty["witness_dir"])

    lease = cluster.require_success(0, "lease", "grant", "--ttl", "5s")
    cluster.require_success(0, "put", "job/1/lock", "holder has died", "--lease", lease)
    first_count = sum(get_metric(member, "rootcast_member_elections_total") for member in healthy)
    cluster.start_nodes(faulty)
    start_time = time.monotonic()
    is_expired = wait_until(
        lambda: time.sleep(0.5) or cluster.run_client(0, "get", "job/1/lock")[0] == 1, OBSERVATION_SECONDS
    )
    seconds = time.monotonic() - start_time
    election_count = sum(get_metric(member, "rootcast_member_elections_total") for member in healthy) - first_count
    print(
        f"{election_count:.0f} elections in {seconds:.0f} s; the key of the 5 s lease is "
        f"{'deleted' if is_expired else 'still present'}"
    )
    check_condition(election_count <= 2, f"one member's recovery cost {election_count:.0f} elections")
    check_condition(is_expired, f"a lease of 5 s that nobody renews still holds its key after {seconds:.0f} s")
    exit_with_result("the healthy members kept their leader, and the lease expired")
