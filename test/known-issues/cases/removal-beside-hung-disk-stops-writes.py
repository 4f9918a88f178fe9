"""member remove must be refused if a remaining voter cannot write, and an uncommitted removal must not stop a healthy
majority.

member2's file system is frozen while the store is idle, and member3 is then removed. With --control, one commit comes
between the two. Needs root and a loop device.
"""

import contextlib
import os
import subprocess
import sys
import time

from lib.scenario import Cluster, Node, abort_scenario, check_condition, exit_with_result

is_control = "--control" in sys.argv


def run_command(*argv: str) -> None:
    subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)


def get_cpu_seconds(node: Node) -> float:
    with open(f"/proc/{node['pid']}/stat") as file:
        return sum(map(int, file.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


with Cluster("--brokers", "1") as cluster, contextlib.ExitStack() as cleanup:
    leader, faulty, removed = cluster.members
    mount = cluster.directory + "/mount"
    os.mkdir(mount)
    run_command("truncate", "-s", "200M", mount + ".image")
    run_command("mkfs.ext4", "-q", mount + ".image")
    run_command("mount", "-o", "loop", mount + ".image", mount)
    cleanup.callback(subprocess.run, ["umount", "-l", mount])
    cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount], stderr=subprocess.DEVNULL)
    cluster.kill_nodes(faulty)
    run_command("cp", "-a", faulty["data_dir"], mount + "/data")
    cluster.start_nodes(faulty, flags=("--data-dir", mount + "/data"))
    if not cluster.wait_for_members() or cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the members did not start")
    cluster.require_success(0, "put", "job/1/state", "1")
    time.sleep(1)
    run_command("fsfreeze", "--freeze", mount)
    if is_control:
        cluster.require_success(0, "put", "job/1/state", "2")
    time.sleep(2)
    print("member remove:", cluster.run_admin("member", "remove", removed["name"], timeout="5s"))
    first_seconds = get_cpu_seconds(leader)
    status, output = cluster.run_client(0, "put", "job/1/state", "3")
    print(
        f"put exits with {status}; the leader used {get_cpu_seconds(leader) - first_seconds:.1f} s of CPU "
        f"time meanwhile"
    )
    roles = {name: member["role"] for name, member in cluster.get_member_statuses().items()}
    print("roles:", roles)
    if status:
        print("removing the faulty member:", cluster.run_admin("member", "remove", faulty["name"], timeout="3s"))
        cluster.kill_nodes(leader)
        cluster.start_nodes(leader)
        time.sleep(2)
        print(
            "after a restart of the leader, put exits with",
            cluster.run_client(0, "put", "job/1/state", "4", timeout="5s")[0],
        )
    check_condition(status == 0, f"writes stopped, although {len(roles)} voters are listed and two have good disks")
    exit_with_result("the removal was refused, and writes continued")
