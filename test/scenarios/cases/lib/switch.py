"""A member behind its own switch port."""

import os
import subprocess
import tempfile

from launcher import Deployment, require_success


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


def create_switch() -> None:
    """Create the network of a SwitchedDeployment, with an MTU of 9,000 bytes."""
    # Without segmentation offload, the port applies its MTU to each packet, as a physical switch does.
    run_ip("netns add kv1")
    run_ip("link add switch gso_max_segs 1 type bridge")
    run_ip(
        "link add port mtu 9000 gso_max_segs 1 master switch up "
        "type veth peer name inner mtu 9000 gso_max_segs 1 netns kv1"
    )
    run_ip("link set switch mtu 8000")  # An explicit MTU no longer follows that of the ports.
    run_ip("link set switch mtu 9000 up")
    run_ip("address add 10.1.1.1/24 dev switch")
    run_ip("-n kv1 address add 10.1.1.2/24 dev inner")
    run_ip("-n kv1 link set inner up")


class SwitchedDeployment(Deployment):
    """kv1 has its own network namespace, behind the bridge port "port". The other nodes use the bridge's address."""

    def _create_nodes(self, member_names: list[str]) -> None:
        self._witness_root = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.cluster_file = self.directory + "/cluster.toml"
        self.members = [
            self.describe_member(name, f"10.1.1.{1 if index else 2}:{7400 + index}")
            for index, name in enumerate(member_names)
        ]
        for name in ("b1", "b2"):
            endpoint = f"{self.directory}/{name}.sock"
            self.brokers.append(
                {"name": name, "endpoint": endpoint, "argv": self._build_argv(name, "broker", "--socket", endpoint)}
            )
        flags = [f"--member={node['name']}={node['address']}" for node in self.members]
        flags += ["--brokers=b1=10.1.1.1:7501", "--brokers=b2=10.1.1.1:7502", "--rack=a=b1,b2"]
        require_success(self.run_command("init", "--dir", self.directory, *flags))
        os.mkdir(self.directory + "/logs")

    def start_process(self, argv: list[str], **options: object) -> subprocess.Popen:
        return super().start_process(["nsenter", "--net=/run/netns/kv1", *argv] if "kv1" in argv else argv, **options)
