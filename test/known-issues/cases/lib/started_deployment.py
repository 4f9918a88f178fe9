"""A store from "rootcast init" on fixed ports, with all nodes started."""

import json
import random
import shutil
import signal
import subprocess
import tempfile

from .scenario import ROOTCAST, abort_scenario, wait_until


def run_command(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([ROOTCAST, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True)


def require_success(result: subprocess.CompletedProcess[str]) -> str:
    if result.returncode:
        abort_scenario(f"set-up command {result.args[1:3]} exited with status {result.returncode}: {result.stderr}")
    return result.stdout.strip()


class Deployment:
    """Members kv1 to kv3 and brokers b1 to b4, created with "rootcast init"."""

    def __enter__(self) -> "Deployment":
        self.directory, self.witness_root = (
            tempfile.mkdtemp(prefix="scenario"),
            tempfile.mkdtemp(prefix="scenario", dir="/dev/shm"),
        )
        self.cluster_file = self.directory + "/cluster.toml"
        self.host = f"127.33.{random.randrange(1, 250)}.{random.randrange(1, 250)}"
        self.members, self.brokers = ["kv1", "kv2", "kv3"], ["b1", "b2", "b3", "b4"]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        require_success(
            run_command(
                "init",
                "--dir",
                self.directory,
                *(f"--member={name}={self.host}:{7400 + index}" for index, name in enumerate(self.members)),
                *(f"--brokers={name}={self.host}:{7500 + index}" for index, name in enumerate(self.brokers)),
            )
        )
        for name in self.members:
            require_success(self.run_admin("member", "bootstrap", "--name", name, *self.list_member_flags(name)))
        self.start_nodes(*self.members, *self.brokers)
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_nodes(*self.processes)
        shutil.rmtree(self.witness_root)
        shutil.rmtree(self.directory)

    def list_member_flags(self, name: str) -> list[str]:
        return ["--data-dir", f"{self.directory}/{name}", "--witness-dir", f"{self.witness_root}/{name}"]

    def start_nodes(self, *names: str, cluster_file: str = "") -> None:
        for name in names:
            arguments = (
                ["member", "run", *self.list_member_flags(name)]
                if name in self.members
                else ["broker", "--socket", f"{self.directory}/{name}.sock"]
            )
            self.processes[name] = subprocess.Popen(
                [
                    ROOTCAST,
                    *arguments,
                    "--name",
                    name,
                    "--cluster",
                    cluster_file or self.cluster_file,
                    "--metrics-address",
                    "off",
                ],
                stderr=subprocess.DEVNULL,
            )

    def kill_nodes(self, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGKILL)
            self.processes[name].wait()

    def run_admin(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return run_command(*arguments, "--cluster", self.cluster_file)

    def run_client(self, broker: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        return run_command(*arguments, "--endpoint", f"{self.directory}/{broker}.sock")

    def get_status(self, broker: str, *flags: str) -> dict:
        return json.loads(self.run_client(broker, "status", "--json", *flags).stdout or '{"members": []}')

    def wait_for_members(self) -> None:
        if not wait_until(
            lambda: {member["role"] for member in self.get_status("b1")["members"]} == {"leader", "follower"}, 20
        ):
            abort_scenario("the members did not serve within 20 s")
