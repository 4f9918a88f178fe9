""" "member force-recover" must refuse while the silent machines can be a majority of the store.

kv3 fails while its log says that kv4 is to replace kv1. The leader then refuses that for kv4's memory, and kv4 later
replaces kv3 instead, after that command's timeout. kv3 returns, cut off from kv1, kv4 and b2, which keep serving.
Beside it, kv2 runs on a disk from before the first replacement. With --control, kv2 is empty.
"""

import os
import shutil
import sys
import tempfile

from launcher import Node, require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result
from lib.switch import run_ip

REMOTE_NAMES = {"kv1", "kv4", "b2"}


def get_address(name: str) -> str:
    return f"10.1.1.{2 if name in REMOTE_NAMES else 1}:{7400 + 100 * name.startswith('b') + int(name[-1])}"


class TwoSites(Machines):
    def _create_nodes(self, member_names: list[str]) -> None:
        self._witness_root = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.cluster_file = self.directory + "/cluster.toml"
        self.members = [self.describe_member(name, get_address(name)) for name in member_names]
        for name in ("b1", "b2"):
            endpoint = f"{self.directory}/{name}.sock"
            argv = self._build_argv(name, "broker", "--socket", endpoint)
            self.brokers.append({"name": name, "endpoint": endpoint, "argv": argv})
        flags = [f"--member={name}={get_address(name)}" for name in member_names]
        flags += [f"--brokers={name}={get_address(name)}" for name in ("b1", "b2")]
        require_success(self.run_command("init", "--dir", self.directory, *flags))
        os.mkdir(self.directory + "/logs")

    def start_process(self, argv: list[str], **options: object) -> object:
        prefix = ["nsenter", "--net=/run/netns/remote"] if REMOTE_NAMES & set(argv) else []
        return super().start_process([*prefix, *argv], **options)


def interrupt_replacement(cluster: Machines, old_name: str, successor: Node) -> None:
    arguments = ("member", "replace", old_name, f"{successor['name']}={successor['address']}")
    assert wait_until(lambda: "to start and catch up" in cluster.run_admin(*arguments, timeout="2s")[1], 30)


run_ip("netns add remote")
run_ip("link add uplink type veth peer name uplink netns remote")
for option, host in (("", 1), ("-n remote", 2)):
    run_ip(f"{option} address add 10.1.1.{host}/24 dev uplink")
    run_ip(f"{option} link set uplink up")
    run_ip(f"{option} link set lo up")

with TwoSites("kv1", "kv2", "kv3") as cluster:
    kv1, kv2, kv3 = cluster.members
    kv4 = cluster.describe_member("kv4", get_address("kv4"))
    cluster.start_store()
    assert wait_until(lambda: '"feature_level":8' in cluster.run_client(0, "status", "--json")[1].replace(" ", ""), 20)
    require_success(cluster.run_admin("member", "transfer-leader", "kv1"))
    for start in range(0, 300_000, 50_000):  # These exceed the lease quota of a member of 1 GiB.
        lines = (f"put ttl/{index:012d} x --ttl 10h\n" for index in range(start, start + 50_000))
        cluster.require_success(0, "txn", input_text="".join(lines))

    cluster.kill_nodes(kv2)
    shutil.copytree(kv2["data_dir"], kv2["data_dir"] + ".old")
    cluster.start_nodes(kv2)
    assert cluster.wait_for_members(30)
    interrupt_replacement(cluster, "kv1", kv4)
    cluster.power_off(kv3)
    cluster.push_cluster_file(kv4)
    cluster.start_nodes(kv4, flags=["--memory-limit=1GiB"])
    assert "too small for a voter" in cluster.run_admin("member", "replace", "kv1", "kv4", timeout="30s")[1]
    cluster.kill_nodes(kv4)
    assert wait_until(lambda: cluster.get_roles().get("kv4") == "unreachable", 30), "kv4 is reachable"
    interrupt_replacement(cluster, "kv3", kv4)
    cluster.start_nodes(kv4)
    assert wait_until(lambda: sorted(cluster.get_roles()) == ["kv1", "kv2", "kv4"], 30), "kv4 has not replaced kv3"
    cluster.require_success(1, "put", "job/before", "1")

    run_ip("link set uplink down")
    cluster.replace_disks(kv2, load_from="" if "--control" in sys.argv else "old")
    cluster.start_nodes(kv2, kv3)
    assert wait_until(lambda: cluster.run_client(1, "put", "job/during", "1")[0] == 0, 30), "kv1 and kv4 do not serve"
    status, output = cluster.force_recovery()
    if status == 0:
        cluster.push_cluster_file(kv2, kv3)
        tokens = [cluster.require_success(index, "put", f"job/after{index}", "1") for index in (0, 1)]
        run_ip("link set uplink up")
        wait_until(lambda: cluster.run_client(1, "get", "job/after0", timeout="2s")[0] == 0, 30)
        lost_keys = [key for key in ("job/before", "job/during", "job/after1") if cluster.run_client(0, "get", key)[0]]
        check_condition(False, f"it ran beside a serving majority: the stores confirmed {tokens}; lost {lost_keys}")
    print(output)
exit_with_result("force-recover was refused")
