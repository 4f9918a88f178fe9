"""Runs a case's Go program as another Unix user, and starts a rack of brokers below one relay."""

import os
import subprocess
import tempfile
from collections.abc import Sequence

from launcher import Cluster, Deployment, allocate_address, require_success
from lib.programs import build_go_program


def build_shared_program(cluster: Cluster) -> str:
    """Build the case's program in a directory that every user can read, and return its path."""
    directory = cluster.scratch_directory + "/program"
    os.mkdir(directory, 0o755)
    return build_go_program(directory)


def start_program(cluster: Cluster, path: str, user: int, broker_index: int, *arguments: object) -> subprocess.Popen:
    argv = [path, cluster.brokers[broker_index]["endpoint"], *map(str, arguments)]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return cluster.start_process(argv, user=user, group=user, extra_groups=[], cwd="/", **options)


class Rack(Deployment):
    """Three members, and one rack of broker_count brokers. The first broker is the relay of all others."""

    def __init__(self, broker_count: int) -> None:
        self.broker_count = broker_count
        super().__init__("m1", "m2", "m3")
        self.bootstrap_members()
        self.start_nodes(*self.members, self.brokers[0])
        assert self.wait_for_members(20), f"the members have the roles {self.get_roles()}"
        self.require_success(0, "put", "ready/key", "")
        self.start_nodes(*self.brokers[1:])  # A leaf that starts before its relay attaches to a member.
        for index in range(1, broker_count):
            self.require_success(index, "get", "ready/key")

    def _create_nodes(self, member_names: Sequence[str]) -> None:
        self._witness_root = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.cluster_file = self.directory + "/cluster.toml"
        self.members = [self.describe_member(name, allocate_address()) for name in member_names]
        for name in (f"b{number}" for number in range(1, self.broker_count + 1)):
            endpoint = f"{self.directory}/{name}.sock"
            self.brokers.append(
                {"name": name, "endpoint": endpoint, "argv": self._build_argv(name, "broker", "--socket", endpoint)}
            )
        flags = [f"--member={node['name']}={node['address']}" for node in self.members]
        flags += [f"--brokers=b[1-{self.broker_count}]=127.0.0.1:7401", f"--rack=rack1=b[1-{self.broker_count}]"]
        require_success(self.run_command("init", "--dir", self.directory, *flags))
        os.mkdir(self.directory + "/logs")
