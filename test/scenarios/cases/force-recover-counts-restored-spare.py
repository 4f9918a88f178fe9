""" "member force-recover" must refuse while the silent machines can be a majority of the store.

Of five voters, kv1 and kv3 fail, and the spare kv6 takes the vote of kv1. kv1 returns as a spare, and is made a plain
learner. kv3 and kv6 are removed without --deny, which leaves three voters, and kv1 is made a spare again. kv3 returns
beside empty members, cut off from kv2, kv4 and b2, which keep serving. With --control, kv1 stays a plain learner.
"""

import os
import sys
import tempfile

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result
from lib.switch import run_ip

REMOTE_NAMES = {"kv2", "kv4", "b2"}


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


def is_spare(name: str) -> bool:
    return cluster.get_member_statuses().get(name, {}).get("spare", False)


run_ip("netns add remote")
run_ip("link add uplink type veth peer name uplink netns remote")
for option, host in (("", 1), ("-n remote", 2)):
    run_ip(f"{option} address add 10.1.1.{host}/24 dev uplink")
    run_ip(f"{option} link set uplink up")
    run_ip(f"{option} link set lo up")

with TwoSites("kv1", "kv2", "kv3", "kv4", "kv5") as cluster:
    kv1, kv2, kv3, kv4, kv5 = cluster.members
    kv6 = cluster.describe_member("kv6", get_address("kv6"))
    for member in (*cluster.members, kv6):
        member["argv"].append("--spare-delay=4s")
    cluster.start_store()
    addition = ("member", "add", f"kv6={kv6['address']}", "--spare")
    assert wait_until(lambda: "to start and catch up" in cluster.run_admin(*addition, timeout="2s")[1], 30)
    cluster.push_cluster_file(*cluster.members, kv6)
    cluster.start_nodes(kv6)
    require_success(cluster.run_admin(*addition))
    require_success(cluster.run_admin("member", "transfer-leader", "kv2"))
    cluster.require_success(1, "put", "job/first", "1")
    cluster.power_off(kv1, kv3)
    spares = wait_until(lambda: [member for member in (kv1, kv3) if is_spare(member["name"])], 30)
    assert spares, "neither failed voter is a spare"
    demoted, stale = (kv1, kv3) if spares[0] is kv1 else (kv3, kv1)  # The leader may select either.
    cluster.start_nodes(demoted)
    require_success(cluster.run_admin("member", "add", demoted["name"], "--learner"))
    require_success(cluster.run_admin("member", "remove", stale["name"]))
    require_success(cluster.run_admin("member", "remove", "kv6"))
    if "--control" not in sys.argv:
        require_success(cluster.run_admin("member", "add", demoted["name"], "--spare"))
    cluster.require_success(1, "put", "job/before", "1")

    run_ip("link set uplink down")
    cluster.replace_disks(demoted, kv5, kv6)
    cluster.start_nodes(kv1, kv3, kv5, kv6)
    assert wait_until(lambda: cluster.run_client(1, "put", "job/during", "1")[0] == 0, 30), "kv2 and kv4 do not serve"
    status, output = cluster.force_recovery()
    if status == 0:
        cluster.push_cluster_file(kv1, kv3, kv5, kv6)
        tokens = [cluster.require_success(index, "put", f"job/after{index}", "1") for index in (0, 1)]
        run_ip("link set uplink up")
        wait_until(lambda: cluster.run_client(1, "get", "job/after0", timeout="2s")[0] == 0, 30)
        lost_keys = [key for key in ("job/before", "job/during", "job/after1") if cluster.run_client(0, "get", key)[0]]
        check_condition(False, f"it ran beside a serving majority: the stores confirmed {tokens}; lost {lost_keys}")
    print(output)
exit_with_result("force-recover was refused")
