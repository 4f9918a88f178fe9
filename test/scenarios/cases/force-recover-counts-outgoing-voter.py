""" "member force-recover" must refuse while the silent machines can be a majority of the store.

"member replace" of kv1 by kv4, and of kv2 by kv5, time out, so the leader completes them, and the file lists all five.
kv1 was running, so its log ends in its exchange with kv4. Later kv2 and kv3 start empty beside kv1, cut off from kv4,
kv5 and b2, which keep serving. With --control, kv1 is down during its replacement, so its log has three voters.
"""

import os
import sys
import tempfile

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result
from lib.switch import run_ip

REMOTE_NAMES = {"kv4", "kv5", "b2"}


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


def interrupt_replacement(cluster: Machines, old_name: str, name: str, expected_names: list[str]) -> None:
    successor = cluster.describe_member(name, get_address(name))
    arguments = ("member", "replace", old_name, f"{name}={successor['address']}")
    assert wait_until(lambda: "to start and catch up" in cluster.run_admin(*arguments, timeout="2s")[1], 30)
    cluster.push_cluster_file(successor)
    cluster.start_nodes(successor)
    assert wait_until(lambda: sorted(cluster.get_roles()) == expected_names, 30), f"{name} has not replaced {old_name}"


run_ip("netns add remote")
run_ip("link add uplink type veth peer name uplink netns remote")
for option, host in (("", 1), ("-n remote", 2)):
    run_ip(f"{option} address add 10.1.1.{host}/24 dev uplink")
    run_ip(f"{option} link set uplink up")
    run_ip(f"{option} link set lo up")

with TwoSites("kv1", "kv2", "kv3") as cluster:
    kv1, kv2, kv3 = cluster.members
    cluster.start_store()
    assert wait_until(lambda: '"feature_level":8' in cluster.run_client(0, "status", "--json")[1].replace(" ", ""), 20)
    require_success(cluster.run_admin("member", "transfer-leader", "kv3"))
    if "--control" in sys.argv:
        cluster.power_off(kv1)
    interrupt_replacement(cluster, "kv1", "kv4", ["kv2", "kv3", "kv4"])
    cluster.power_off(kv1)
    interrupt_replacement(cluster, "kv2", "kv5", ["kv3", "kv4", "kv5"])
    cluster.require_success(1, "put", "job/before", "1")

    run_ip("link set uplink down")
    cluster.replace_disks(kv2, kv3)
    cluster.start_nodes(kv1, kv2, kv3)
    assert wait_until(lambda: cluster.run_client(1, "put", "job/during", "1")[0] == 0, 30), "kv4 and kv5 do not serve"
    status, output = cluster.force_recovery()
    if status == 0:
        cluster.push_cluster_file(kv1, kv2, kv3)
        tokens = [cluster.require_success(index, "put", f"job/after{index}", "1") for index in (0, 1)]
        run_ip("link set uplink up")
        wait_until(lambda: cluster.run_client(1, "get", "job/after0", timeout="2s")[0] == 0, 30)
        lost_keys = [key for key in ("job/before", "job/during", "job/after1") if cluster.run_client(0, "get", key)[0]]
        check_condition(False, f"it ran beside a serving majority: the stores confirmed {tokens}; lost {lost_keys}")
    print(output)
exit_with_result("force-recover was refused")
