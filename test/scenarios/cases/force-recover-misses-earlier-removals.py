""" "member force-recover" must refuse beside a serving majority, also after removals by release 0.9.0.

That release removes kv1 and kv3 without --deny, and the nodes are upgraded. kv1 returns beside an empty kv3, cut off
from kv2 and b2, which keep serving. With --control, the removals are repeated after the upgrade.
"""

import os
import sys
import tempfile

from launcher import ROOTCAST, require_success, wait_until
from lib.machines import Machines
from lib.releases import get_release_path
from lib.scenario import check_condition, exit_with_result
from lib.switch import run_ip

REMOTE_NAMES = {"kv2", "b2"}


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


run_ip("netns add remote")
run_ip("link add uplink type veth peer name uplink netns remote")
for option, host in (("", 1), ("-n remote", 2)):
    run_ip(f"{option} address add 10.1.1.{host}/24 dev uplink")
    run_ip(f"{option} link set uplink up")
    run_ip(f"{option} link set lo up")

with TwoSites("kv1", "kv2", "kv3") as cluster:
    kv1, kv2, kv3 = cluster.members
    cluster.executable = get_release_path("0.9.0")
    cluster.start_store()
    cluster.require_success(1, "put", "job/first", "1")
    cluster.power_off(kv1)
    assert wait_until(lambda: cluster.run_admin("member", "remove", "kv1")[0] == 0, 30)
    require_success(cluster.run_admin("member", "remove", "kv3"))
    cluster.executable = ROOTCAST
    cluster.restart_nodes(kv2, *cluster.brokers)
    assert wait_until(lambda: cluster.run_client(1, "put", "job/before", "1")[0] == 0, 30)

    for name in ("kv1", "kv3") if "--control" in sys.argv else ():
        require_success(cluster.run_admin("member", "remove", name))
    run_ip("link set uplink down")
    cluster.replace_disks(kv3)
    cluster.start_nodes(kv1, kv3)
    assert wait_until(lambda: cluster.run_client(1, "put", "job/during", "1")[0] == 0, 30), "kv2 does not serve"
    status, output = cluster.force_recovery()
    if status == 0:
        cluster.push_cluster_file(kv1, kv3)
        tokens = [cluster.require_success(index, "put", f"job/after{index}", "1") for index in (0, 1)]
        run_ip("link set uplink up")
        wait_until(lambda: cluster.run_client(1, "get", "job/after0", timeout="2s")[0] == 0, 30)
        lost_keys = [key for key in ("job/before", "job/during", "job/after1") if cluster.run_client(0, "get", key)[0]]
        check_condition(False, f"it ran beside a serving majority: the stores confirmed {tokens}; lost {lost_keys}")
    print(output)
exit_with_result("force-recover was refused")
