"""Earlier releases, and the upgrade from them."""

import os
import re

from launcher import ROOTCAST, Cluster, Node, wait_until

from .scenario import abort_scenario

UPGRADE_STEP = "stop every member and broker, install release 0.9.0 or later on all of them"


def get_release_path(release: str) -> str:
    """Return the executable of release, which the case must list in its requirements."""
    return f"{os.environ['ROOTCAST_BIN']}/rootcast-{release}"


def upgrade_nodes(cluster: Cluster, *nodes: Node) -> None:
    """Stop all of nodes, and then start them with the current release, which later commands use too."""
    cluster.executable = ROOTCAST
    cluster.restart_nodes(*nodes)


def wait_for_refusal(cluster: Cluster, node: Node, refused_name: str, timeout_seconds: float = 15) -> bool:
    """Return whether node logs the upgrade step for the node refused_name within timeout_seconds."""

    def has_logged_step() -> bool:
        pattern = f"(name|parent|peer)={refused_name}"
        return any(UPGRADE_STEP in line and re.search(pattern, line) for line in cluster.read_log(node))

    return wait_until(has_logged_step, timeout_seconds)


def require_members(cluster: Cluster) -> None:
    if not cluster.wait_for_members(20):
        abort_scenario(f"the upgraded members do not serve: {cluster.get_member_statuses()}")


def wait_for_feature_level(cluster: Cluster) -> None:
    """Wait until the store accepts a sequential put."""
    assert wait_until(lambda: cluster.run_client(0, "put", "--sequential", "ready/", "", timeout="2s")[0] == 0, 30)
