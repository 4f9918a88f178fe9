"""A follower whose disk hangs must not make the leader keep its log without a bound.

100 keys of 1 MiB are overwritten in turn, with default settings. The two healthy members each have a tmpfs of the
documented size (three times the data, plus 4 GiB). The file system of the third is frozen. With --control it is not
frozen, and the member is paused instead. Needs root, a loop device, and 8 GiB of memory.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time

from lib.scenario import (
    MEBIBYTE,
    Cluster,
    Node,
    RedisConnection,
    abort_scenario,
    check_condition,
    exit_with_result,
    get_metric,
    wait_until,
)

KEY_COUNT = 100
DISK_MEBIBYTES = 3 * KEY_COUNT + 4096
is_control = "--control" in sys.argv


def run_command(*argv: str) -> None:
    subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)


def get_used_mebibytes(member: Node) -> int:
    return shutil.disk_usage(member["mount"]).used // MEBIBYTE


with Cluster("--brokers", "1") as cluster, contextlib.ExitStack() as cleanup:
    leader, follower, faulty = cluster.members
    cluster.kill_nodes(*cluster.members)
    for member in cluster.members:
        member["mount"] = f"{cluster.directory}/{member['name']}.mount"
        os.mkdir(member["mount"])
        if member is faulty:
            image_path = member["mount"] + ".image"
            run_command("truncate", "-s", "3G", image_path)
            run_command("mkfs.ext4", "-q", image_path)
            run_command("mount", "-o", "loop", image_path, member["mount"])
        else:
            run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_MEBIBYTES}m", "none", member["mount"])
        cleanup.callback(subprocess.run, ["umount", "-l", member["mount"]])
        run_command("cp", "-a", member["data_dir"], member["mount"] + "/data")
        member["argv"] += ["--data-dir", member["mount"] + "/data"]
    cleanup.callback(cluster.kill_nodes, *cluster.members)
    cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", faulty["mount"]], stderr=subprocess.DEVNULL)
    cluster.start_nodes(*cluster.members)
    if not cluster.wait_for_members(20) or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")

    connection, value = RedisConnection(cluster.brokers[0]), os.urandom(MEBIBYTE)
    for _ in range(5000):  # Small commits first, so that the log segments reach their full size.
        connection.run_command("SET", "job/1/small", value[:16_000])
    if is_control:
        os.kill(faulty["pid"], signal.SIGSTOP)
    else:
        run_command("fsfreeze", "--freeze", faulty["mount"])
    written_count, success_time = 0, time.monotonic()
    while written_count < DISK_MEBIBYTES + 256 and time.monotonic() - success_time < 15:
        if (reply := connection.run_command("SET", f"job/1/state{written_count % KEY_COUNT}", value)) != b"+OK":
            connection = RedisConnection(cluster.brokers[0])
            continue
        written_count, success_time = written_count + 1, time.monotonic()
        if written_count % 512 == 0:
            print(
                f"after {written_count} writes: leader's disk {get_used_mebibytes(leader)} MiB, healthy "
                f"follower's {get_used_mebibytes(follower)} MiB",
                flush=True,
            )
    status, output = cluster.run_client(0, "put", "job/1/small", "x")
    print(
        f"after {written_count} writes: leader's disk {get_used_mebibytes(leader)} MiB; last reply "
        f"{reply[:100]}; put exits with {status}"
    )
    check_condition(
        not get_metric(leader, "rootcast_member_disk_failures_total"),
        f"the log filled the leader's {DISK_MEBIBYTES} MiB disk, with {KEY_COUNT} MiB of data",
    )
    check_condition(status == 0, f"writes stopped: {output}")

    if not is_control:
        run_command("fsfreeze", "--unfreeze", faulty["mount"])
        is_recovered = wait_until(
            lambda: connection.run_command("SET", "job/1/state", value) == b"+OK" and cluster.wait_for_members(1), 30
        )
        roles = {name: member["role"] for name, member in cluster.get_member_statuses().items()}
        print(
            f"after the follower's disk returned: roles {roles}, former leader's disk {get_used_mebibytes(leader)} MiB"
        )
        check_condition(is_recovered, "the former leader did not return within 30 s of the end of the fault")
    exit_with_result("the leader's log stayed bounded, and writes continued")
