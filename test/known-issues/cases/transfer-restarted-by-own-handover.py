"""A checkpoint transfer must not make its sender look slow, so that a handover aborts it.

Five members have links of 100 Mbit/s and 300 MB of data, and one returns with an empty disk. With --control, the store
has 30 MB, whose transfer ends before the first handover is allowed. Needs root and iproute2.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result, wait_until

NAMES = ["kv1", "kv2", "kv3", "kv4", "kv5"]
is_control = "--control" in sys.argv


def run_command(*argv: str) -> None:
    subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)


def get_namespace(name: str) -> str:
    return f"scenario{os.getpid()}-{name}"


with (
    tempfile.TemporaryDirectory(prefix="scenario") as directory,
    tempfile.TemporaryDirectory(dir="/dev/shm") as witness_root,
    contextlib.ExitStack() as cleanup,
):

    def start_node(namespace: str, name: str, *arguments: str) -> subprocess.Popen:
        with open(f"{directory}/{name}.log", "ab") as log:
            process = subprocess.Popen(
                [
                    "nsenter",
                    "--net=/run/netns/" + get_namespace(namespace),
                    ROOTCAST,
                    *arguments,
                    "--name",
                    name,
                    "--cluster",
                    directory + "/cluster.toml",
                    "--metrics-address",
                    "off",
                ],
                stderr=log,
            )
        cleanup.callback(lambda: (process.kill(), process.wait()))
        return process

    def run_client(*arguments: str, input_text: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [ROOTCAST, *arguments, "--endpoint", directory + "/broker.sock", "--timeout", "3s"],
            input=input_text,
            capture_output=True,
            text=True,
        )

    def get_roles() -> dict[str, str]:
        return {
            member["name"]: member["role"]
            for member in json.loads(run_client("status", "--json").stdout or '{"members": []}')["members"]
        }

    def put_value(byte_count: int) -> bool:
        return run_client("put", "job/1/state", "--file", "-", input_text="x" * byte_count).returncode

    switch = ["ip", "-n", get_namespace("switch")]
    for name in ["switch", "broker", *NAMES]:
        run_command("ip", "netns", "add", get_namespace(name))
        cleanup.callback(subprocess.run, ["ip", "netns", "delete", get_namespace(name)])
    run_command(*switch, "link", "add", "bridge0", "mtu", "9000", "up", "type", "bridge")
    addresses = {name: f"10.0.0.{index + 1}" for index, name in enumerate([*NAMES, "broker"])}
    for name, address in addresses.items():
        run_command(
            *switch,
            "link",
            "add",
            "port-" + name,
            "mtu",
            "9000",
            "type",
            "veth",
            "peer",
            "eth0",
            "mtu",
            "9000",
            "netns",
            get_namespace(name),
        )
        run_command(*switch, "link", "set", "port-" + name, "master", "bridge0", "up")
        run_command("ip", "-n", get_namespace(name), "address", "add", address + "/24", "dev", "eth0")
        run_command("ip", "-n", get_namespace(name), "link", "set", "eth0", "up")
    run_command(
        ROOTCAST,
        "init",
        "--dir",
        directory,
        "--brokers",
        f"broker={addresses['broker']}:7401",
        *(f"--member={name}={addresses[name]}:7400" for name in NAMES),
    )
    processes, flags = (
        {},
        {name: ["--data-dir", f"{directory}/{name}", "--witness-dir", f"{witness_root}/{name}"] for name in NAMES},
    )
    for name in NAMES:
        run_command(
            ROOTCAST, "member", "bootstrap", "--name", name, "--cluster", directory + "/cluster.toml", *flags[name]
        )
        processes[name] = start_node(name, name, "member", "run", *flags[name])
    start_node("broker", "broker", "broker", "--socket", directory + "/broker.sock")
    if not wait_until(
        lambda: put_value(4000) == 0 and sorted(get_roles().values()) == ["follower"] * 4 + ["leader"], 20
    ):
        abort_scenario("the cluster did not start")
    leader = next(name for name, role in get_roles().items() if role == "leader")

    for index in range(3 if is_control else 30):
        run_client("put", f"job/1/value{index}", "--file", "-", input_text="x" * 10_000_000)
    for name in NAMES:
        run_command(
            "tc",
            "-n",
            get_namespace(name),
            "qdisc",
            "add",
            "dev",
            "eth0",
            "root",
            "tbf",
            "rate",
            "100mbit",
            "burst",
            "128k",
            "latency",
            "20ms",
        )
    emptied = next(name for name in NAMES if name != leader)
    processes[emptied].kill()
    processes[emptied].wait()
    shutil.rmtree(f"{directory}/{emptied}")
    start_node(emptied, emptied, "member", "run", *flags[emptied])
    start_time = time.monotonic()
    wait_until(lambda: time.sleep(1) or get_roles().get(emptied) == "follower", 80)
    lines = sorted(
        line
        for name in NAMES
        for line in Path(f"{directory}/{name}.log").read_text().splitlines(keepends=True)
        if "sending a checkpoint" in line or "handing over" in line
    )
    print(*lines, f"the recovery took {time.monotonic() - start_time:.0f} s", sep="")
    handover_count = sum("handing over" in line for line in lines)
    check_condition(
        handover_count == 0,
        f"{handover_count} handovers between equal machines restarted the transfer from its beginning",
    )
    exit_with_result("one transfer completed")
