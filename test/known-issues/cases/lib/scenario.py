"""Black-box helpers for fault scenarios.

$ROOTCAST_BIN is the directory of the binaries.
If $SCENARIO_LOG_DIRECTORY is set, a failed scenario copies the nodes' logs there.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable, Sequence
from typing import IO, Any, NoReturn, Self, TypeVar

Node = dict[str, Any]  # A member or broker of dev.json.
Result = TypeVar("Result")

ROOTCAST = os.path.join(os.path.abspath(os.environ["ROOTCAST_BIN"]), "rootcast")
MEBIBYTE = 1 << 20
failures: list[str] = []


def check_condition(condition: object, failure_message: str) -> object:
    if not condition:
        failures.append(failure_message)
    return condition


def exit_with_result(success_message: str) -> NoReturn:
    print("; ".join("FAIL: " + failure for failure in failures) or "PASS: " + success_message)
    sys.exit(1 if failures else 0)


def abort_scenario(message: str) -> NoReturn:
    failures.append(message)
    exit_with_result("")


def wait_until(predicate: Callable[[], Result], timeout_seconds: float) -> Result:
    """Return the first true result of predicate, or its false result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def wait_for_exit(process: subprocess.Popen, timeout_seconds: float) -> int | None:
    """Return the exit status of process, or None if it still runs after timeout_seconds."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(timeout_seconds)


def get_process_state(pid: int) -> str | None:
    """Return the state letter from /proc, or None if the process has exited."""
    try:
        with open(f"/proc/{pid}/stat") as file:
            state = file.read().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state in "ZX" else state


def get_metric(node: Node, name: str) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['metrics_address']}/metrics", timeout=5) as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{")))


def collect_lines(stream: IO[str]) -> list[str]:
    """Return a list to which a background thread appends each line of stream."""
    lines = []

    def append_lines() -> None:
        for line in stream:
            lines.append(line)

    threading.Thread(target=append_lines, daemon=True).start()
    return lines


class RedisConnection:
    def __init__(self, broker: Node, timeout_seconds: float = 10) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(broker["resp_socket"])
        self.socket.settimeout(timeout_seconds)
        self.reader = self.socket.makefile("rb")

    def send_command(self, *arguments: str | bytes | int) -> None:
        fields = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
        self.socket.sendall(
            b"*%d\r\n" % len(fields) + b"".join(b"$%d\r\n%s\r\n" % (len(field), field) for field in fields)
        )

    def run_command(self, *arguments: str) -> bytes:
        """Return a bulk reply's bytes, any other reply's first line, or the text of a socket error."""
        try:
            self.send_command(*arguments)
            line = self.reader.readline().rstrip()
            if line.startswith(b"$") and line != b"$-1":
                return self.reader.read(int(line[1:]) + 2)[:-2]
            return line
        except OSError as error:
            return f"-SOCKET {error}".encode()

    def close(self) -> None:
        self.reader.close()
        self.socket.close()


class Cluster:
    def __init__(self, *flags: str) -> None:
        self.flags, self.processes, self.members = flags, [], []

    def __enter__(self) -> Self:
        self.scratch = tempfile.TemporaryDirectory(prefix="scenario")
        self.directory = self.scratch.name + "/c"
        self.dev = subprocess.Popen(
            [ROOTCAST, "dev", "--dir", self.directory, *self.flags],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        if not any(line.startswith("ready") for line in self.dev.stdout):
            abort_scenario("dev exited before it printed ready")
        with open(self.directory + "/dev.json") as file:
            nodes = json.load(file)
        self.members, self.brokers = nodes["members"], nodes["brokers"]
        with open(self.directory + "/dev.toml", "rb") as file:
            for member, entry in zip(self.members, tomllib.load(file)["members"], strict=False):
                member["address"] = entry["address"]
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.dev.terminate()
        self.dev.wait()
        if failures and os.environ.get("SCENARIO_LOG_DIRECTORY"):
            shutil.copytree(self.directory + "/logs", os.environ["SCENARIO_LOG_DIRECTORY"], dirs_exist_ok=True)
        shutil.rmtree(os.path.dirname(self.members[0]["witness_dir"]), ignore_errors=True)
        self.scratch.cleanup()

    def build_environment(self, *broker_indexes: int) -> dict[str, str]:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("ROOTCAST_")}
        return {
            **environment,
            "PATH": os.path.dirname(ROOTCAST) + os.pathsep + os.environ["PATH"],
            "ROOTCAST_ENDPOINT": ",".join(self.brokers[index]["endpoint"] for index in broker_indexes),
        }

    def start_process(self, argv: Sequence[str], **options: object) -> subprocess.Popen:
        """Start a process that is killed when the cluster stops."""
        self.processes.append(subprocess.Popen(argv, **{"stdin": subprocess.DEVNULL, **options}))
        return self.processes[-1]

    def start_client(self, broker_index: int, *arguments: str, **options: object) -> subprocess.Popen:
        defaults = {
            "env": self.build_environment(broker_index),
            "stdout": subprocess.PIPE,
            "stderr": subprocess.PIPE,
            "text": True,
        }
        return self.start_process([ROOTCAST, *arguments], **{**defaults, **options})

    def run_client(
        self, broker_index: int, *arguments: str, timeout: str = "10s", input_text: str = ""
    ) -> tuple[int, str]:
        """Return the exit status, and standard output on success or standard error on failure."""
        result = subprocess.run(
            [ROOTCAST, *arguments, "--timeout", timeout],
            input=input_text,
            env=self.build_environment(broker_index),
            capture_output=True,
            text=True,
        )
        return result.returncode, (result.stderr if result.returncode else result.stdout).strip()

    def require_success(self, broker_index: int, *arguments: str, input_text: str = "") -> str:
        status, output = self.run_client(broker_index, *arguments, timeout="20s", input_text=input_text)
        if status:
            abort_scenario(f"{' '.join(arguments[:2])} exited with status {status}: {output}")
        return output

    def run_admin(self, *arguments: str, timeout: str = "10s") -> tuple[int, str]:
        return self.run_client(0, *arguments, "--cluster", self.directory + "/dev.toml", timeout=timeout)

    def get_member_statuses(self) -> dict[str, Node]:
        status, output = self.run_client(0, "status", "--json", timeout="3s")
        return {} if status else {member["name"]: member for member in json.loads(output)["members"]}

    def wait_for_members(self, timeout_seconds: float = 10) -> bool:
        """Return whether there is one leader, and all other members are followers, within timeout_seconds."""
        expected_roles = ["follower"] * (len(self.members) - 1) + ["leader"]
        return wait_until(
            lambda: sorted(member["role"] for member in self.get_member_statuses().values()) == expected_roles,
            timeout_seconds,
        )

    def kill_nodes(self, *nodes: Node) -> None:
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(get_process_state(node["pid"]) for node in nodes), 5)
        time.sleep(0.2)

    def start_nodes(self, *nodes: Node, flags: Sequence[str] = (), stderr: int | IO | None = None) -> None:
        for node in nodes:
            with open(f"{self.directory}/logs/{node['name']}.log", "ab") as log:
                node["process"] = self.start_process(
                    [*node["argv"], *flags], stdout=log, stderr=log if stderr is None else stderr
                )
            node["pid"] = node["process"].pid

    def restart_nodes(self, *nodes: Node, **options: object) -> None:
        self.kill_nodes(*nodes)
        self.start_nodes(*nodes, **options)
