"""A deployment in which each node has its own copy of the cluster file, as in docs/operations.md."""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from launcher import Deployment, Node, allocate_address, require_success, wait_until


def is_running(node: Node) -> bool:
    return "process" in node and node["process"].poll() is None


class Machines(Deployment):
    """cluster_file is the administrator's. A node sees a change of it only after push_cluster_file."""

    def __init__(self, *member_names: str) -> None:
        super().__init__(*member_names)
        self.backup_path = self.directory + "/backup"
        self.push_cluster_file(*self.members, *self.brokers)

    def count_log_lines(self, node: Node, fragment: str) -> int:
        return sum(fragment in line for line in self.read_log(node))

    def push_cluster_file(self, *nodes: Node) -> None:
        """Copy the administrator's file to each node, and wait until the running ones have reloaded it."""
        for node in nodes:
            node["cluster_file"] = shutil.copy(self.cluster_file, f"{self.directory}/{node['name']}.toml")
            if is_running(node):
                self._reload_node(node)

    def _reload_node(self, node: Node) -> None:
        previous_count = self.count_log_lines(node, "reloaded the")
        self.signal_nodes(signal.SIGHUP, node)
        assert wait_until(lambda: self.count_log_lines(node, "reloaded the") > previous_count, 20), "no reload"

    def write_cluster_file(self, text: str) -> None:
        Path(self.cluster_file).write_text(text)

    def power_off(self, *members: Node) -> None:
        """Kill members, and delete their witnesses."""
        self.kill_nodes(*filter(is_running, members))
        for member in members:
            shutil.rmtree(member["witness_dir"], ignore_errors=True)

    def replace_disks(self, *members: Node, save_as: str = "", load_from: str = "") -> None:
        """Power members off, and leave each with an empty data directory, or the one saved as load_from."""
        self.power_off(*members)
        for member in members:
            directory = member["data_dir"]
            if save_as:
                os.rename(directory, f"{directory}.{save_as}")
            shutil.rmtree(directory, ignore_errors=True)
            if load_from:
                os.rename(f"{directory}.{load_from}", directory)

    def restore_backup(self) -> None:
        """Restore backup_path on all members, whose previous data directories are saved as "old"."""
        self.replace_disks(*self.members, save_as="old")
        self.start_nodes(*self.members)
        require_success(self.run_admin("restore", self.backup_path))

    def force_recovery(self, *flags: str) -> tuple[int, str]:
        """Repeat the command while an election may still succeed, or a voter has just started."""
        deadline = time.monotonic() + 20
        while True:
            status, output = self.run_admin("member", "force-recover", *flags)
            if status != 2 or not re.search("try again|voters answer", output) or time.monotonic() > deadline:
                return status, output
            time.sleep(0.5)

    def list_member(self, name: str) -> Node:
        """Add a new machine to the administrator's file, and issue its credentials."""
        member = self.describe_member(name, allocate_address())
        self.members.append(member)
        table = f'\n[[members]]\nname = "{name}"\naddress = "{member["address"]}"\n'
        self.write_cluster_file(self.read_cluster_file() + table)
        require_success(self.run_admin("cert", "issue", name))
        return member

    def unlist_member(self, member: Node) -> None:
        self.members.remove(member)
        tables = self.read_cluster_file().split("\n\n")
        self.write_cluster_file("\n\n".join(table for table in tables if member["address"] not in table))
