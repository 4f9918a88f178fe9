""" "member replace" must keep the entry that a concurrent "member add" writes to the cluster file.

The broker b2 is paused, so the survey of "member replace kv1 kv4" takes 3 s. "member add kv5" starts 1 s after that
command. Both succeed, the file is copied to the members as the output says, and kv5 is restarted. With --control,
"member add" starts once "member replace" has listed kv4.
"""

import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from launcher import Node, allocate_address, wait_until
from lib.machines import Machines, is_running
from lib.scenario import abort_scenario, check_condition, exit_with_result


def start_command(cluster: Machines, *arguments: str) -> subprocess.Popen[str]:
    argv = [cluster.executable, "member", *arguments, "--cluster", cluster.cluster_file, "--timeout", "40s"]
    return cluster.start_process(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def start_new_member(cluster: Machines, member: Node) -> None:
    if not wait_until(Path(cluster.directory, "credentials", member["name"] + ".pem").exists, 20):
        abort_scenario(f"no credentials were issued for {member['name']}")
    cluster.members.append(member)
    cluster.push_cluster_file(member)
    cluster.start_nodes(member)


with Machines("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    cluster.require_success(1, "put", "job/state", "1")
    kv4, kv5 = (cluster.describe_member(name, allocate_address()) for name in ("kv4", "kv5"))
    cluster.signal_nodes(signal.SIGSTOP, cluster.brokers[1])
    commands = [start_command(cluster, "replace", "kv1", f"kv4={kv4['address']}")]
    time.sleep(1)
    if "--control" in sys.argv:
        wait_until(lambda: kv4["address"] in cluster.read_cluster_file(), 20)
    commands.append(start_command(cluster, "add", f"kv5={kv5['address']}"))
    start_new_member(cluster, kv5)
    start_new_member(cluster, kv4)
    for command in commands:
        output = command.communicate()[0]
        if command.returncode:
            exit_with_result(f"{command.args[1:4]} was refused with status {command.returncode}: {output}")
    cluster.power_off(cluster.members.pop(0))

    voter_names = sorted(name for name, member in cluster.get_member_statuses().items() if member["voter"])
    listed_names = sorted(member["name"] for member in tomllib.loads(cluster.read_cluster_file())["members"])
    check_condition(
        listed_names == voter_names,
        f"both commands exited with 0; the store has the voters {voter_names}, and the file lists {listed_names}",
    )
    cluster.kill_nodes(kv5)
    cluster.push_cluster_file(*cluster.members)
    cluster.start_nodes(kv5)
    time.sleep(2)
    check_condition(is_running(kv5), f"with that file, the voter kv5 does not restart: {cluster.read_log(kv5)[-1]}")
exit_with_result(f"the file lists the voters {voter_names}")
