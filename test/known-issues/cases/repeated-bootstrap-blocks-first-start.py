#!/usr/bin/env python3
"""A new store must start once every member has been bootstrapped and runs.

At first kv2 and kv3 cannot reach each other. kv3 is then bootstrapped again, and the link works.
With --control, kv3 keeps its first bootstrap.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time

from lib.scenario import ROOTCAST, abort_scenario, check_condition, exit_with_result

is_control: bool = "--control" in sys.argv
subnet: str = f"127.38.{100 + os.getpid() % 150}"
directory: str = tempfile.mkdtemp(prefix="scenario")
witness_root: str = tempfile.mkdtemp(prefix="scenario", dir="/dev/shm")
cluster_flag: str = f"--cluster={directory}/cluster.toml"
endpoint_flag: str = f"--endpoint={directory}/b1.sock"
processes: dict[str, subprocess.Popen[bytes]] = {}


def run_command(*arguments: str) -> tuple[int, str]:
    result = subprocess.run([ROOTCAST, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    return result.returncode, (result.stderr if result.returncode else result.stdout).strip()


def require_success(*arguments: str) -> str:
    status, output = run_command(*arguments)
    if status:
        abort_scenario(f"{arguments[0]} exited with status {status}: {output}")
    return output


def list_member_flags(name: str) -> list[str]:
    return [cluster_flag, f"--name={name}", f"--data-dir={directory}/{name}", f"--witness-dir={witness_root}/{name}"]


def start_node(name: str, *flags: str) -> None:
    arguments = (
        ["broker", cluster_flag, "--name=b1", f"--socket={directory}/b1.sock"]
        if name == "b1"
        else ["member", "run", *list_member_flags(name)]
    )
    processes[name] = subprocess.Popen(
        [ROOTCAST, *arguments, *flags, "--metrics-address=off"], stderr=subprocess.DEVNULL
    )


def kill_nodes(*names: str) -> None:
    for name in names:
        processes[name].kill()
        processes[name].wait()


def erase_member(name: str) -> None:
    shutil.rmtree(f"{directory}/{name}")
    shutil.rmtree(f"{witness_root}/{name}", ignore_errors=True)


try:
    require_success(
        "init",
        "--dir",
        directory,
        *(f"--member=kv{index}={subnet}.{index}:21000" for index in (1, 2, 3)),
        f"--brokers=b1={subnet}.9:21000",
    )
    for member in ("kv1", "kv2", "kv3"):
        require_success("member", "bootstrap", *list_member_flags(member))
    start_node("kv1")
    start_node("kv2", f"--peer-address=kv3={subnet}.10:21000")
    start_node("kv3", f"--peer-address=kv2={subnet}.10:21000")
    time.sleep(2)
    kill_nodes("kv2", "kv3")
    if not is_control:
        erase_member("kv3")
        require_success("member", "bootstrap", *list_member_flags("kv3"))
    for node in ("kv2", "kv3", "b1"):
        start_node(node)
    put_status, put_output = run_command("put", "job/key", "value", endpoint_flag, "--timeout=20s")
    check_condition(
        put_status == 0,
        f"all members are bootstrapped and connected, but put exited with status {put_status}: {put_output}",
    )
    exit_with_result("the store started")
finally:
    kill_nodes(*processes)
    shutil.rmtree(directory)
    shutil.rmtree(witness_root)
