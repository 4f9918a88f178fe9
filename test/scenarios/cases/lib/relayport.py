"""Two racks of brokers, with the first rack's relay behind its own switch port."""

import os
import re
import subprocess
import tempfile

from launcher import Deployment, require_success, wait_until
from lib.scenario import abort_scenario
from lib.switch import run_ip

RELAY_INDEX, LEAF_INDEX, OTHER_RELAY_INDEX = 0, 2, 3


class SwitchedRelayDeployment(Deployment):
    """The relay b1 has its own network namespace, behind the bridge port "port". Every MTU is 9,000 bytes."""

    def __init__(self) -> None:
        # Without segmentation offload, the port applies its MTU to each packet, as a physical switch does.
        options = "mtu 9000 gso_max_segs 1"
        run_ip("netns add b1")
        run_ip("link add switch gso_max_segs 1 type bridge")
        run_ip(f"link add port {options} master switch up type veth peer name inner {options} netns b1")
        run_ip("link set switch mtu 8000")  # An explicit MTU no longer follows that of the ports.
        run_ip("link set switch mtu 9000 up")
        run_ip("address add 10.1.1.1/24 dev switch")
        run_ip("-n b1 address add 10.1.1.2/24 dev inner")
        run_ip("-n b1 link set inner up")
        super().__init__("kv1", "kv2", "kv3")

    def _create_nodes(self, member_names: list[str]) -> None:
        self._witness_root = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.cluster_file = self.directory + "/cluster.toml"
        self.members = [self.describe_member(name, f"10.1.1.1:{7400 + i}") for i, name in enumerate(member_names)]
        flags = [f"--member={node['name']}={node['address']}" for node in self.members]
        for number in range(1, 7):
            name, endpoint = f"b{number}", f"{self.directory}/b{number}.sock"
            argv = self._build_argv(name, "broker", "--socket", endpoint)
            self.brokers.append({"name": name, "endpoint": endpoint, "argv": argv})
            flags.append(f"--brokers={name}=10.1.1.{2 if number == 1 else 1}:{7500 + number}")
        flags += ["--rack=a=b[1-3]", "--rack=b=b[4-6]"]
        require_success(self.run_command("init", "--dir", self.directory, *flags))
        os.mkdir(self.directory + "/logs")

    def start_process(self, argv: list[str], **options: object) -> subprocess.Popen:
        return super().start_process(["nsenter", "--net=/run/netns/b1", *argv] if "b1" in argv else argv, **options)

    def get_leaf_parent_name(self) -> str:
        log = "\n".join(self.read_log(self.brokers[LEAF_INDEX]))
        return ["", *re.findall(r'msg="connected to parent" .*?parent=(\S+)', log)][-1]

    def start_store(self) -> None:
        super().start_store()
        if not wait_until(lambda: self.get_leaf_parent_name() == "b1", 30):
            abort_scenario("the leaf did not reach its preferred relay")
