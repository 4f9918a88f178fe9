"""A leader whose disk hangs must give way to a healthy majority, also if one follower has to catch up.

member3 is down while 200 MiB are written. The leader's file system is frozen while it writes a checkpoint, and member3
is started again. With --control, the leader is killed at that moment instead. Needs root and a loop device.
"""

import contextlib
import os
import subprocess
import sys
import time

from lib.scenario import (
    MEBIBYTE,
    Cluster,
    RedisConnection,
    abort_scenario,
    check_condition,
    exit_with_result,
    wait_until,
)

OBSERVATION_SECONDS = 40
is_control = "--control" in sys.argv


def run_command(*argv: str) -> None:
    subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)


def list_checkpoint_files(directory: str) -> set[str]:
    return {name for name in os.listdir(directory) if name.startswith("checkpoint-")}


with Cluster("--brokers", "1") as cluster, contextlib.ExitStack() as cleanup:
    leader, follower, lagging = cluster.members
    mount = cluster.directory + "/mount"
    os.mkdir(mount)
    run_command("truncate", "-s", "2G", mount + ".image")
    run_command("mkfs.ext4", "-q", mount + ".image")
    run_command("mount", "-o", "loop", mount + ".image", mount)
    cleanup.callback(subprocess.run, ["umount", "-l", mount])
    cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount], stderr=subprocess.DEVNULL)
    cluster.kill_nodes(leader)
    run_command("cp", "-a", leader["data_dir"], mount + "/data")
    cluster.start_nodes(leader, flags=("--data-dir", mount + "/data"))
    if not cluster.wait_for_members() or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")

    cluster.kill_nodes(lagging)
    connection, value, known_files = RedisConnection(cluster.brokers[0]), os.urandom(MEBIBYTE), set()
    for index in range(600):
        connection.run_command("SET", f"job/1/state{index % 100}", value)
        if index < 200:
            known_files = list_checkpoint_files(mount + "/data")
        elif list_checkpoint_files(mount + "/data") - known_files:
            break
    if cluster.get_member_statuses()[leader["name"]]["role"] != "leader":
        abort_scenario("the leader changed before the fault")
    if is_control:
        cluster.kill_nodes(leader)
    else:
        run_command("fsfreeze", "--freeze", mount)
    cluster.start_nodes(lagging)
    start_time = time.monotonic()
    is_writable = wait_until(
        lambda: cluster.run_client(0, "put", "job/1/small", "x", timeout="3s")[0] == 0, OBSERVATION_SECONDS
    )
    states = {name: (member["role"], member["version"]) for name, member in cluster.get_member_statuses().items()}
    print(
        f"after {time.monotonic() - start_time:.0f} s, writes {'succeed' if is_writable else 'still fail'}; "
        f"roles and versions: {states}"
    )
    if not check_condition(
        is_writable, f"no write succeeded for {OBSERVATION_SECONDS} s, although two of three members are healthy"
    ):
        print("transfer-leader:", cluster.run_admin("member", "transfer-leader"))
        print("then put exits with", cluster.run_client(0, "put", "job/1/small", "x", timeout="20s")[0])
    exit_with_result("the healthy majority took over")
