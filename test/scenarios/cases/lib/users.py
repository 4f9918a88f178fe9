"""Runs clients as other Unix users."""

import os
import subprocess
import sys

from launcher import Cluster, wait_until

from .scenario import abort_scenario


def prepare_cluster(cluster: Cluster) -> None:
    """Let other Unix users reach the brokers' sockets, and wait for the feature level that jobs need."""
    if os.geteuid() != 0:
        sys.exit("this scenario needs root, to run clients as other Unix users")
    for directory in (cluster.scratch_directory, cluster.directory):
        os.chmod(directory, 0o755)
    wait_until(lambda: cluster.run_admin("job", "end", "job/unused/")[0] == 0, 15)


def require_admin(cluster: Cluster, *arguments: str | bytes | int) -> str:
    status, output = cluster.run_admin(*map(str, arguments), timeout="20s")
    if status:
        abort_scenario(f"{arguments} exited with status {status}: {output}")
    return output


def start_as_user(cluster: Cluster, user: int, broker_index: int, *arguments: str | bytes | int) -> subprocess.Popen:
    return cluster.start_client(
        broker_index, *map(str, arguments), user=user, group=user, extra_groups=[], cwd="/", stderr=subprocess.STDOUT
    )


def finish_process(process: subprocess.Popen) -> tuple[int, str]:
    output = process.communicate(timeout=60)[0]
    return process.returncode, output.strip()


def run_as_user(cluster: Cluster, user: int, broker_index: int, *arguments: str | bytes | int) -> tuple[int, str]:
    return finish_process(start_as_user(cluster, user, broker_index, *arguments))
