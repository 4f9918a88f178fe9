#!/usr/bin/env python3
"""A copy of a single voter's unused bootstrap must not start a second history under the same store ID.

The learner has an empty disk. With --control, the voter is bootstrapped again instead of being rolled back.
"""

import os
import shutil
import subprocess
import sys
import tempfile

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
    require_success("init", "--dir", directory, f"--member=kv1={subnet}.1:21000", f"--brokers=b1={subnet}.9:21000")
    with open(f"{directory}/cluster.toml", "a") as file:
        file.write(f'\n[[members]]\nname = "kv2"\naddress = "{subnet}.2:21000"\nlearner = true\n')
    require_success("cert", "issue", "kv2", cluster_flag)
    for member in ("kv1", "kv2"):
        require_success("member", "bootstrap", *list_member_flags(member))
    shutil.copytree(f"{directory}/kv1", f"{directory}/kv1.old")
    for node in ("kv1", "kv2", "b1"):
        start_node(node)
    token = require_success("put", "job/key", "first", endpoint_flag)
    kill_nodes(*processes)
    erase_member("kv1")
    erase_member("kv2")
    if is_control:
        require_success("member", "bootstrap", *list_member_flags("kv1"))
    else:
        os.rename(f"{directory}/kv1.old", f"{directory}/kv1")
    for node in ("kv1", "kv2", "b1"):
        start_node(node)
    check_condition(
        run_command("put", "job/key", "second", endpoint_flag) != (0, token), f"two commits got the token {token}"
    )
    exit_with_result("no token was reused")
finally:
    kill_nodes(*processes)
    shutil.rmtree(directory)
    shutil.rmtree(witness_root)
