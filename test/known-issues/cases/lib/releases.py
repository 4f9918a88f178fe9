"""Earlier releases, and the upgrade from them."""

import os
import re
import subprocess

from .scenario import ROOTCAST, Cluster, Node, abort_scenario, wait_until

UPGRADE_STEP = "stop every member and broker, install release 0.9.0 or later on all of them"
RELEASE_COMMITS = {"0.6.0": "6027d1d", "0.8.0": "6c69ff6"}


def build_release(release: str, output_directory: str) -> str:
    """Return the executable of release. Needs git, go, and the history of $ROOTCAST_SOURCE."""
    archive = subprocess.check_output(["git", "-C", os.environ["ROOTCAST_SOURCE"], "archive", RELEASE_COMMITS[release]])
    subprocess.run(["tar", "-x", "-C", output_directory], input=archive, check=True)
    subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "./cmd/rootcast"], cwd=output_directory, check=True)
    return output_directory + "/rootcast"


def upgrade_nodes(cluster: Cluster, *nodes: Node) -> None:
    """Stop all of nodes, and then start them with the current release."""
    for node in nodes:
        node["argv"][0] = ROOTCAST
    cluster.restart_nodes(*nodes)


def wait_for_refusal(cluster: Cluster, node: Node, refused_name: str, timeout_seconds: float = 15) -> bool:
    """Return whether node logs the upgrade step for the node refused_name within timeout_seconds."""

    def has_logged_step() -> bool:
        with open(f"{cluster.directory}/logs/{node['name']}.log") as log:
            return any(UPGRADE_STEP in line and re.search(f"(name|parent|peer)={refused_name}", line) for line in log)

    return wait_until(has_logged_step, timeout_seconds)


def require_members(cluster: Cluster) -> None:
    if not cluster.wait_for_members(20):
        abort_scenario(f"the upgraded members do not serve: {cluster.get_member_statuses()}")
