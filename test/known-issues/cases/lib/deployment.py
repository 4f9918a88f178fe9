"""A store from "rootcast init" on random ports, whose nodes the case starts."""

import contextlib
import json
import random
import shutil
import signal
import socket
import subprocess
import tempfile
from typing import Self

from .scenario import ROOTCAST, abort_scenario, wait_until


def allocate_address(host: str | None = None) -> str:
    host = host or f"127.20.{random.randrange(1, 250)}.{random.randrange(1, 250)}"
    while True:
        port = random.randrange(20000, 32000)
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((host, port))
            return f"{host}:{port}"


def run_command(*arguments: str) -> tuple[int, str]:
    """Return the exit status, and standard output on success or standard error on failure."""
    result = subprocess.run([ROOTCAST, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    return result.returncode, (result.stderr if result.returncode else result.stdout).strip()


def require_success(result: tuple[int, str]) -> str:
    if result[0]:
        abort_scenario(f"a set-up command exited with status {result[0]}: {result[1]}")
    return result[1]


class Deployment:
    """Members kv1 to kvN and brokers b1 and b2, created with "rootcast init"."""

    def __init__(self, member_count: int, host: str | None = None) -> None:
        self.members = {f"kv{number}": allocate_address(host) for number in range(1, member_count + 1)}
        self.brokers = {name: allocate_address(host) for name in ("b1", "b2")}
        self.processes = {}

    def __enter__(self) -> Self:
        self.directory = tempfile.mkdtemp(prefix="scenario")
        self.witness_root = tempfile.mkdtemp(prefix="scenario", dir="/dev/shm")
        self.cluster_file = self.directory + "/cluster.toml"
        require_success(
            run_command(
                "init",
                "--dir",
                self.directory,
                *(f"--member={name}={address}" for name, address in self.members.items()),
                *(f"--brokers={name}={address}" for name, address in self.brokers.items()),
            )
        )
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_nodes(*self.processes)
        shutil.rmtree(self.witness_root)
        shutil.rmtree(self.directory)

    def append_to_cluster_file(self, text: str) -> None:
        with open(self.cluster_file, "a") as file:
            file.write(text)

    def append_member(self, name: str, host: str | None = None, is_learner: bool = False) -> None:
        self.members[name] = allocate_address(host)
        self.append_to_cluster_file(
            f'\n[[members]]\nname = "{name}"\naddress = "{self.members[name]}"\nlearner = {str(is_learner).lower()}\n'
        )
        require_success(self.run_admin("cert", "issue", name))

    def list_member_flags(self, name: str) -> list[str]:
        return [
            "--name",
            name,
            "--cluster",
            self.cluster_file,
            "--data-dir",
            f"{self.directory}/{name}",
            "--witness-dir",
            f"{self.witness_root}/{name}",
        ]

    def bootstrap_members(self, *names: str) -> None:
        for name in names:
            require_success(run_command("member", "bootstrap", *self.list_member_flags(name)))

    def start_nodes(self, *names: str) -> None:
        for name in names:
            arguments = (
                ["member", "run", *self.list_member_flags(name)]
                if name in self.members
                else [
                    "broker",
                    "--name",
                    name,
                    "--cluster",
                    self.cluster_file,
                    "--socket",
                    f"{self.directory}/{name}.sock",
                ]
            )
            with open(f"{self.directory}/{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen([ROOTCAST, *arguments, "--metrics-address", "off"], stderr=log)

    def kill_nodes(self, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGKILL)
            self.processes[name].wait()

    def run_admin(self, *arguments: str) -> tuple[int, str]:
        return run_command(*arguments, "--cluster", self.cluster_file)

    def run_client(self, broker: str, *arguments: str, timeout: str = "10s") -> tuple[int, str]:
        return run_command(*arguments, "--endpoint", f"{self.directory}/{broker}.sock", "--timeout", timeout)

    def get_roles(self) -> dict[str, str]:
        status, output = self.run_client("b1", "status", "--json", timeout="3s")
        return {} if status else {member["name"]: member["role"] for member in json.loads(output)["members"]}

    def wait_for_members(self, timeout_seconds: float = 20) -> bool:
        """Return whether there is a leader, and all other members serve, within timeout_seconds."""
        return wait_until(
            lambda: set(self.get_roles().values()) - {"follower", "learner"} == {"leader"}, timeout_seconds
        )

    def read_log(self, name: str) -> list[str]:
        with open(f"{self.directory}/{name}.log") as file:
            return file.read().splitlines()
