"""A lock holder survives when its relay's interface starts to drop full-size packets, and another client puts 3,000
bytes.

With --control, the put has 1,700 bytes. That stalls the connection too, but is below
transport.MaxUnbudgetedFrameBytes.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from launcher import Deployment, Node, require_success, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

VALUE_BYTES = 1700 if "--control" in sys.argv else 3000
ROUTER_ADDRESS, SUBNETS = "10.1.1.1", {"relay1": "10.1.1", "leaf1": "10.1.2"}


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


class Racks(Deployment):
    """Two racks of a relay and a leaf. relay1 and leaf1 have network namespaces, and the others run on the router."""

    def _create_nodes(self, member_names: list[str]) -> None:
        self._witness_root = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.cluster_file = self.directory + "/cluster.toml"
        self.members = [
            self.describe_member(name, f"{ROUTER_ADDRESS}:{7400 + index}") for index, name in enumerate(member_names)
        ]
        for index, name in enumerate(("relay1", "leaf1", "relay2", "leaf2")):
            endpoint, host = (
                f"{self.directory}/{name}.sock",
                f"{SUBNETS[name]}.2" if name in SUBNETS else ROUTER_ADDRESS,
            )
            argv = self._build_argv(name, "broker", "--socket", endpoint)
            self.brokers.append({"name": name, "address": f"{host}:{7500 + index}", "endpoint": endpoint, "argv": argv})
        flags = [f"--member={node['name']}={node['address']}" for node in self.members]
        flags += [f"--brokers={node['name']}={node['address']}" for node in self.brokers]
        require_success(
            self.run_command("init", "--dir", self.directory, *flags, "--rack=a=relay1,leaf1", "--rack=b=relay2,leaf2")
        )
        os.mkdir(self.directory + "/logs")

    def start_process(self, argv: list[str], **options: object) -> subprocess.Popen:
        prefix = [word for name in SUBNETS if name in argv for word in ("nsenter", f"--net=/run/netns/{name}")]
        return super().start_process([*prefix, *argv], **options)


def get_parent_name(leaf: Node) -> str:
    return ["", *re.findall(r'msg="connected to parent" .*?parent=(\S+)', "\n".join(cluster.read_log(leaf)))][-1]


Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # of the scenario's network namespace
for name, subnet in SUBNETS.items():
    run_ip(f"netns add {name}")
    # Without segmentation offload, the receiving end applies its MTU to each packet, as a physical interface does.
    run_ip(f"link add {name} gso_max_segs 1 type veth peer name inner gso_max_segs 1 netns {name}")
    run_ip(f"address add {subnet}.1/24 dev {name}")
    run_ip(f"link set {name} up")
    run_ip(f"-n {name} address add {subnet}.2/24 dev inner")
    run_ip(f"-n {name} link set inner up")
    run_ip(f"-n {name} route add default via {subnet}.1")
with Racks("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    if not wait_until(lambda: get_parent_name(cluster.brokers[1]) == "relay1", 30):
        abort_scenario("leaf1 did not reach relay1")
    holder = cluster.start_client(1, "lock", "locks/backup", "--", "sleep", "20")
    assert wait_until(lambda: cluster.require_success(1, "list", "locks/", "--count") == "1", 10)
    time.sleep(1)
    run_ip("-n relay1 link set inner mtu 1300")
    start_time = time.monotonic()
    put_status, _ = cluster.run_client(1, "put", "other/key", "x" * VALUE_BYTES, timeout="30s")
    print(
        f"the put exited with status {put_status} after {time.monotonic() - start_time:.1f} s; "
        f"parent: {get_parent_name(cluster.brokers[1])}"
    )
    status = wait_for_exit(holder, 40)
    check_condition(
        status == 0, f"the lock holder exited with status {status}: {status and holder.stderr.read().strip()}"
    )
exit_with_result("the leaf left its relay, and the holder kept its lock")
