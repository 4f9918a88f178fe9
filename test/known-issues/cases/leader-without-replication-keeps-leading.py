"""A leader whose heartbeats arrive and whose entries do not must give way to the healthy majority.

Each member has a network namespace, on a bridge with jumbo frames. The MTU of the leader's port on the bridge falls to
1500, so its small packets pass and its large ones are lost. With --control, that port goes down instead. Needs root and
iproute2.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time

from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result, wait_until

OBSERVATION_SECONDS = 45
NAMES = ["kv1", "kv2", "kv3"]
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

    def start_node(namespace: str, name: str, *arguments: str) -> None:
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
        # A virtual device would otherwise pass unsegmented packets of any size.
        run_command("ip", "-n", get_namespace(name), "link", "set", "eth0", "gso_max_segs", "1", "up")
    run_command(
        ROOTCAST,
        "init",
        "--dir",
        directory,
        "--brokers",
        f"broker={addresses['broker']}:7401",
        *(f"--member={name}={addresses[name]}:7400" for name in NAMES),
    )
    for name in NAMES:
        flags = ["--data-dir", f"{directory}/{name}", "--witness-dir", f"{witness_root}/{name}"]
        run_command(ROOTCAST, "member", "bootstrap", "--name", name, "--cluster", directory + "/cluster.toml", *flags)
        start_node(name, name, "member", "run", *flags)
    start_node("broker", "broker", "broker", "--socket", directory + "/broker.sock")
    if not wait_until(
        lambda: put_value(4000) == 0 and sorted(get_roles().values()) == ["follower", "follower", "leader"], 20
    ):
        abort_scenario("the cluster did not start")
    leader = next(name for name, role in get_roles().items() if role == "leader")

    run_command(*switch, "link", "set", "port-" + leader, *(["down"] if is_control else ["mtu", "1500"]))
    start_time, results = time.monotonic(), []
    while time.monotonic() - start_time < OBSERVATION_SECONDS and (not results or results[-1] != (0, 0)):
        results.append((put_value(4000), put_value(1)))
    print(
        f"exit statuses of puts of (4000 bytes, 1 byte) in {time.monotonic() - start_time:.0f} s: {results}; "
        f"the leader was {leader}; roles now: {get_roles()}"
    )
    check_condition(
        results[-1] == (0, 0), f"writes failed for {OBSERVATION_SECONDS} s, although two of three members are healthy"
    )
    exit_with_result("the healthy majority took over")
