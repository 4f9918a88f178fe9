"""Starts clusters of real processes for the Python tests, scenarios and benchmarks."""

import contextlib
import ctypes
import errno
import json
import os
import random
import selectors
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO, Any, TypedDict, TypeVar

Result = TypeVar("Result")

ROOTCAST = shutil.which("rootcast") or "rootcast"
# The number on every architecture. conda-forge's Python lacks os.pidfd_open.
SYS_PIDFD_OPEN = 434


class Node(TypedDict, total=False):
    """A member or a broker, with the fields of dev.json. process is set once this module has started it.

    cluster_file is set only for a node with its own copy of that file.
    """

    name: str
    address: str
    argv: list[str]
    pid: int
    process: subprocess.Popen[Any]
    data_dir: str
    witness_dir: str
    endpoint: str
    resp_socket: str
    metrics_address: str
    cluster_file: str


def wait_until(predicate: Callable[[], Result], timeout_seconds: float) -> Result:
    """Return the first true result of predicate, or its false result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.01)
    return result


def get_thread_states(pid: int) -> set[str]:
    """Return the state letters of the threads of a process that have not exited."""
    states = set()
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread_directory in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states.add((thread_directory / "stat").read_text().rpartition(")")[2].split()[0])
    return states - {"Z", "X"}


def wait_for_exit(pid: int, timeout_seconds: float) -> bool:
    """Return whether the last thread of a process exits within timeout_seconds. It need not be a child."""
    descriptor = ctypes.CDLL(None, use_errno=True).syscall(SYS_PIDFD_OPEN, pid, 0)
    if descriptor < 0:
        assert ctypes.get_errno() == errno.ESRCH, f"pidfd_open({pid}): {os.strerror(ctypes.get_errno())}"
        return True
    with open(descriptor, "rb") as process, selectors.DefaultSelector() as selector:
        selector.register(process, selectors.EVENT_READ)
        return bool(selector.select(timeout_seconds))


def allocate_address() -> str:
    host = f"127.20.{random.randrange(1, 250)}.{random.randrange(1, 250)}"
    while True:
        port = random.randrange(20000, 32000)
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((host, port))
            return f"{host}:{port}"


def require_success(result: tuple[int, str]) -> str:
    """Return the output of a result of Cluster.run_command."""
    assert result[0] == 0, f"a command exited with status {result[0]}: {result[1]}"
    return result[1]


class Cluster(contextlib.ExitStack):
    """Runs `rootcast dev` with flags until the end of a with block. Commands and later processes use executable."""

    def __init__(self, *flags: str, executable: str = ROOTCAST) -> None:
        super().__init__()
        self.executable = executable
        self.members: list[Node] = []
        self.brokers: list[Node] = []
        # The names are short because the path of a Unix socket has at most 107 bytes.
        self.scratch_directory = self.enter_context(tempfile.TemporaryDirectory(prefix="s"))
        self.directory = self.scratch_directory + "/c"
        self.cluster_file = self.directory + "/dev.toml"
        self._create_nodes(flags)

    def _create_nodes(self, flags: Sequence[str]) -> None:
        argv = [self.executable, "dev", "--dir", self.directory, *flags]
        dev = self.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        self.callback(self._stop_dev, dev)
        assert dev.stdout
        assert any(line.startswith("ready") for line in dev.stdout), "dev exited before it printed ready"
        nodes = json.loads(Path(self.directory, "dev.json").read_text())
        self.members, self.brokers = nodes["members"], nodes["brokers"]
        for member, entry in zip(self.members, tomllib.loads(self.read_cluster_file())["members"], strict=True):
            member["address"] = entry["address"]

    def _stop_dev(self, dev: subprocess.Popen[str]) -> None:
        dev.terminate()
        dev.wait()
        if self.members:
            shutil.rmtree(os.path.dirname(self.members[0]["witness_dir"]), ignore_errors=True)

    def read_cluster_file(self) -> str:
        return Path(self.cluster_file).read_text()

    def read_log(self, node: Node) -> list[str]:
        return Path(self.directory, "logs", node["name"] + ".log").read_text().splitlines()

    def build_environment(self, *broker_indexes: int) -> dict[str, str]:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("ROOTCAST_")}
        return {
            **environment,
            "PATH": os.path.dirname(self.executable) + os.pathsep + os.environ["PATH"],
            "ROOTCAST_ENDPOINT": ",".join(self.brokers[index]["endpoint"] for index in broker_indexes),
        }

    def start_process(self, argv: Sequence[str], **options: Any) -> subprocess.Popen[Any]:
        """Start a process that is killed when the cluster stops. options are those of subprocess.Popen."""
        process = subprocess.Popen(argv, **{"stdin": subprocess.DEVNULL, **options})
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_client(self, broker_index: int, *arguments: str, **options: Any) -> subprocess.Popen[str]:
        defaults = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": self.build_environment(broker_index)}
        return self.start_process([self.executable, *arguments], **{"text": True, **defaults, **options})

    def run_command(self, *arguments: str, broker_indexes: Sequence[int] = (), input_text: str = "") -> tuple[int, str]:
        """Return the exit status, and standard output on success or standard error on failure."""
        argv, environment = [self.executable, *arguments], self.build_environment(*broker_indexes)
        result = subprocess.run(argv, input=input_text, env=environment, capture_output=True, text=True)
        return result.returncode, (result.stderr if result.returncode else result.stdout).strip()

    def run_client(
        self, broker_index: int, *arguments: str, timeout: str = "10s", input_text: str = ""
    ) -> tuple[int, str]:
        return self.run_command(*arguments, "--timeout", timeout, broker_indexes=[broker_index], input_text=input_text)

    def require_success(self, broker_index: int, *arguments: str, input_text: str = "") -> str:
        return require_success(self.run_client(broker_index, *arguments, timeout="20s", input_text=input_text))

    def run_admin(self, *arguments: str, timeout: str | None = None) -> tuple[int, str]:
        return self.run_command(
            *arguments, "--cluster", self.cluster_file, *(["--timeout", timeout] if timeout else [])
        )

    def get_member_statuses(self) -> dict[str, dict[str, Any]]:
        status, output = self.run_client(0, "status", "--json", timeout="3s")
        return {} if status else {member["name"]: member for member in json.loads(output)["members"]}

    def get_roles(self) -> dict[str, str]:
        return {name: member["role"] for name, member in self.get_member_statuses().items()}

    def wait_for_members(self, timeout_seconds: float = 10) -> bool:
        """Return whether there is one leader, and all other members are followers, within timeout_seconds."""
        expected_roles = ["follower"] * (len(self.members) - 1) + ["leader"]
        return wait_until(lambda: sorted(self.get_roles().values()) == expected_roles, timeout_seconds)

    def signal_nodes(self, signal_number: int, *nodes: Node) -> None:
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal_number)

    def kill_nodes(self, *nodes: Node) -> None:
        """Return once the nodes have exited, and so have released their locks and sockets."""
        self.signal_nodes(signal.SIGKILL, *nodes)
        assert all(wait_for_exit(node["pid"], 60) for node in nodes), "a node did not exit"

    def start_nodes(self, *nodes: Node, flags: Sequence[str] = (), stderr: int | IO[Any] | None = None) -> None:
        """Start each node with the current executable, and with its own or else the current cluster_file."""
        for node in nodes:
            argv = [self.executable, *node["argv"][1:], *flags]
            argv[argv.index("--cluster") + 1] = node.get("cluster_file", self.cluster_file)
            with open(f"{self.directory}/logs/{node['name']}.log", "ab") as log:
                node["process"] = self.start_process(argv, stdout=log, stderr=log if stderr is None else stderr)
            node["pid"] = node["process"].pid

    def restart_nodes(self, *nodes: Node, flags: Sequence[str] = (), stderr: int | IO[Any] | None = None) -> None:
        self.kill_nodes(*nodes)
        self.start_nodes(*nodes, flags=flags, stderr=stderr)


class Deployment(Cluster):
    """A Cluster from `rootcast init`, with the named members and the brokers b1 and b2. None is started."""

    def _create_nodes(self, member_names: Sequence[str]) -> None:
        self._witness_root = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.cluster_file = self.directory + "/cluster.toml"
        self.members = [self.describe_member(name, allocate_address()) for name in member_names]
        for name in ("b1", "b2"):
            endpoint = f"{self.directory}/{name}.sock"
            argv = self._build_argv(name, "broker", "--socket", endpoint)
            self.brokers.append({"name": name, "address": allocate_address(), "endpoint": endpoint, "argv": argv})
        flags = [f"--member={node['name']}={node['address']}" for node in self.members]
        flags += [f"--brokers={node['name']}={node['address']}" for node in self.brokers]
        require_success(self.run_command("init", "--dir", self.directory, *flags))
        os.mkdir(self.directory + "/logs")

    def _build_argv(self, name: str, *arguments: str) -> list[str]:
        return [self.executable, *arguments, "--name", name, "--cluster", self.cluster_file, "--metrics-address=off"]

    def describe_member(self, name: str, address: str) -> Node:
        data_directory, witness_directory = f"{self.directory}/{name}", f"{self._witness_root}/{name}"
        argv = self._build_argv(name, "member", "run", "--data-dir", data_directory, "--witness-dir", witness_directory)
        return Node(name=name, address=address, data_dir=data_directory, witness_dir=witness_directory, argv=argv)

    def bootstrap_members(self) -> None:
        for member in self.members:
            flags = ["--name", member["name"], "--data-dir", member["data_dir"], "--witness-dir", member["witness_dir"]]
            require_success(self.run_admin("member", "bootstrap", *flags))

    def start_store(self) -> None:
        """Bootstrap the members, and start all nodes."""
        self.bootstrap_members()
        self.start_nodes(*self.members, *self.brokers)
        assert self.wait_for_members(20), f"the members have the roles {self.get_roles()}"

    def replace_cluster_file(self, path: str, text: str) -> None:
        """Write text to path, which later nodes and commands use. The credentials are in the directory of path."""
        self.cluster_file = path
        Path(path).write_text(text)
