""" "member force-recover" must refuse while the silent machines can be a majority of the store.

"member replace kv4 kv5=ADDRESS" times out, and lists kv5 with the role of kv4, a learner. kv1 fails, so kv4 is made a
spare, and gets its vote. kv5 then starts and takes that vote, while the file still lists it as a learner.
Later kv1 returns, and kv2 and kv4 start empty, cut off from kv3, kv5 and b2, which keep serving.
With --control, the replacement is repeated first, which updates the file.
"""

import os
import sys
import tempfile

from launcher import require_success, wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result
from lib.switch import run_ip

REMOTE_NAMES = {"kv3", "kv5", "b2"}


def get_address(name: str) -> str:
    return f"10.1.1.{2 if name in REMOTE_NAMES else 1}:{7400 + 100 * name.startswith('b') + int(name[-1])}"


def list_voters(cluster: Machines) -> list[str]:
    return sorted(name for name, member in cluster.get_member_statuses().items() if member["voter"])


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
    for member in cluster.members:
        member["argv"].append("--spare-delay=2s")
    cluster.start_store()
    assert wait_until(lambda: '"feature_level":8' in cluster.run_client(0, "status", "--json")[1].replace(" ", ""), 20)
    kv4 = cluster.describe_member("kv4", get_address("kv4"))
    kv4["argv"].append("--spare-delay=2s")
    addition = ("member", "add", f"kv4={kv4['address']}", "--learner")
    cluster.run_admin(*addition, timeout="1s")
    cluster.push_cluster_file(kv4)
    cluster.start_nodes(kv4)
    require_success(cluster.run_admin(*addition))
    cluster.push_cluster_file(kv1, kv2, kv3, kv4)
    kv5 = cluster.describe_member("kv5", get_address("kv5"))
    arguments = ("member", "replace", "kv4", f"kv5={kv5['address']}")
    assert wait_until(lambda: "to start and catch up" in cluster.run_admin(*arguments, timeout="1s")[1], 30)
    cluster.power_off(kv1)
    assert wait_until(lambda: cluster.run_admin("member", "add", "kv4", "--spare")[0] == 0, 30), "kv4 is no spare"
    assert wait_until(lambda: list_voters(cluster) == ["kv2", "kv3", "kv4"], 30), "kv4 is not promoted"
    cluster.push_cluster_file(kv2, kv3, kv4, kv5)
    cluster.start_nodes(kv5)
    assert wait_until(lambda: list_voters(cluster) == ["kv2", "kv3", "kv5"], 30), "kv5 has not replaced kv4"
    returning = [kv1, kv2]
    if "--control" in sys.argv:
        require_success(cluster.run_admin(*arguments))
    else:
        returning.append(kv4)
    cluster.require_success(1, "put", "job/before", "1")

    run_ip("link set uplink down")
    cluster.replace_disks(kv2, kv4)
    cluster.start_nodes(*returning)
    assert wait_until(lambda: cluster.run_client(1, "put", "job/during", "1")[0] == 0, 30), "kv3 and kv5 do not serve"
    status, output = cluster.force_recovery()
    if status == 0:
        cluster.push_cluster_file(kv1, kv2)
        tokens = [cluster.require_success(index, "put", f"job/after{index}", "1") for index in (0, 1)]
        run_ip("link set uplink up")
        wait_until(lambda: cluster.run_client(1, "get", "job/after0", timeout="2s")[0] == 0, 30)
        lost_keys = [key for key in ("job/before", "job/during", "job/after1") if cluster.run_client(0, "get", key)[0]]
        check_condition(False, f"it ran beside a serving majority: the stores confirmed {tokens}; lost {lost_keys}")
    print(output)
exit_with_result("force-recover was refused")
