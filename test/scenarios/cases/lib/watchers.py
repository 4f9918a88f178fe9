"""Drives the program of the case short-watches-stall-beside-open-ones, which other cases link to."""

import subprocess

from launcher import Cluster

from .racks import start_program
from .users import require_admin


def start_watcher(cluster: Cluster, program: str, user: int, watch_count: int) -> subprocess.Popen:
    """Grant a prefix to user, and return once it has watch_count watches on the second broker."""
    require_admin(cluster, "job", "start", f"job/{user}/", "--user", user)
    watcher = start_program(cluster, program, user, 1, f"job/{user}/", watch_count)
    output = watcher.stdout.readline()
    assert output == "ready\n", output
    return watcher


def send_command(watcher: subprocess.Popen, command: str) -> str:
    print(command, file=watcher.stdin, flush=True)
    return watcher.stdout.readline().strip()
