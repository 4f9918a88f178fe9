"""A restore must also replace the running store if its backup predates that store's forced recovery.

The restore omits kv2 and kv3, which are paused. They resume, and reach kv1 for 5 s. Then b1 restarts with its outdated
cluster file while kv1 restarts. With --control, the backup is taken after the forced recovery.
"""

import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result, wait_until

IS_CONTROL = "--control" in sys.argv
Result = tuple[int, str]


def allocate_address() -> str:
    return f"127.37.{random.randrange(1, 250)}.{random.randrange(1, 250)}:{random.randrange(20000, 32000)}"


def run_command(*arguments: str) -> Result:
    """Return the exit status, and standard output followed by standard error."""
    result = subprocess.run([ROOTCAST, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    return result.returncode, (result.stdout + result.stderr).strip()


def require_success(result: Result) -> str:
    if result[0]:
        abort_scenario(f"a set-up command exited with status {result[0]}: {result[1]}")
    return result[1]


class Deployment:
    """Members kv1 to kvN and brokers b1 and b2, created with "rootcast init"."""

    def __init__(self, member_count: int) -> None:
        self.members = {f"kv{number}": allocate_address() for number in range(1, member_count + 1)}
        self.brokers = {name: allocate_address() for name in ("b1", "b2")}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Deployment":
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

    def copy_cluster_file(self, file_name: str, *omitted_members: str) -> None:
        """Use a copy of the cluster file without omitted_members from now on."""
        with open(self.cluster_file) as file:
            tables = file.read().split("\n\n")
        self.cluster_file = f"{self.directory}/{file_name}"
        with open(self.cluster_file, "w") as file:
            file.write(
                "\n\n".join(table for table in tables if not any(f'"{name}"' in table for name in omitted_members))
            )

    def append_member(self, name: str) -> None:
        self.members[name] = allocate_address()
        with open(self.cluster_file, "a") as file:
            file.write(f'\n[[members]]\nname = "{name}"\naddress = "{self.members[name]}"\n')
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

    def bootstrap_store(self) -> None:
        for name in self.members:
            require_success(run_command("member", "bootstrap", *self.list_member_flags(name)))
        self.start_nodes(*self.members, *self.brokers)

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

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)

    def kill_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.processes[name].wait()

    def power_off_members(self, *names: str) -> None:
        self.kill_nodes(*names)
        for name in names:
            shutil.rmtree(f"{self.witness_root}/{name}", ignore_errors=True)

    def rename_directories(self, old_suffix: str, new_suffix: str, *names: str) -> None:
        for name in names:
            os.rename(f"{self.directory}/{name}{old_suffix}", f"{self.directory}/{name}{new_suffix}")

    def run_admin(self, *arguments: str) -> Result:
        return run_command(*arguments, "--cluster", self.cluster_file)

    def run_client(self, *arguments: str, broker: str = "b1", timeout: str = "20s") -> Result:
        return run_command(*arguments, "--endpoint", f"{self.directory}/{broker}.sock", "--timeout", timeout)


with Deployment(3) as store:
    store.bootstrap_store()
    backup_file = store.directory + "/backup"
    require_success(store.run_client("put", "job/state", "before-restore"))
    if not IS_CONTROL:
        require_success(store.run_admin("backup", backup_file))
    time.sleep(0.5)
    store.power_off_members("kv1", "kv3")
    store.start_nodes("kv1")
    time.sleep(5)
    require_success(store.run_admin("member", "force-recover"))
    store.start_nodes("kv3")
    old_token = require_success(store.run_client("put", "job/other", "1"))
    time.sleep(4)
    if IS_CONTROL:
        require_success(store.run_admin("backup", backup_file))

    store.signal_nodes(signal.SIGSTOP, "kv2", "kv3")
    store.kill_nodes("kv1")
    store.rename_directories("", ".old", "kv1")
    outdated_file = store.cluster_file
    store.copy_cluster_file("restored.toml", "kv2", "kv3")
    restored_file = store.cluster_file
    store.append_member("kv4")
    store.append_member("kv5")
    store.start_nodes("kv1", "kv4", "kv5")
    require_success(store.run_admin("restore", backup_file))
    if not wait_until(lambda: store.run_client("put", "job/state", "after-restore", timeout="2s")[0] == 0, 40):
        abort_scenario("b1 did not adopt the restored store")
    store.signal_nodes(signal.SIGCONT, "kv2", "kv3")
    time.sleep(5)

    store.kill_nodes("kv1", "b1")
    store.cluster_file = outdated_file
    store.start_nodes("b1")
    time.sleep(3)
    store.cluster_file = restored_file
    store.start_nodes("kv1")
    time.sleep(5)
    result = store.run_client("get", "job/state", "--latest")
    check_condition(result == (0, "after-restore"), f"a Latest read returned {result}")
    status, token = store.run_client("put", "job/later", "1")
    check_condition(
        status or token.split(".")[0] != old_token.split(".")[0], f"the replaced store acknowledged a commit as {token}"
    )
    store.kill_nodes("kv2", "kv3")
    check_condition(
        wait_until(lambda: store.run_client("get", "job/state", "--latest", timeout="2s") == (0, "after-restore"), 20),
        "20 s after the omitted members have stopped, b1 has not returned to the restored store",
    )
exit_with_result("the broker stayed in the restored store")
