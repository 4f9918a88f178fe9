"""A relay of release 0.6.0 drops the times that keep a delayed barrier arrival from counting, so it must be refused.

Every other node is upgraded. Both the member above the relay and the leaf below it must refuse it, and no arrival may
pass through it.
"""

from launcher import Cluster
from lib.releases import get_release_path, upgrade_nodes, wait_for_refusal
from lib.scenario import check_condition, exit_with_result

PREVIOUS = get_release_path("0.6.0")
with Cluster("--members", "1", "--brokers", "3", "--fanout", "2", executable=PREVIOUS) as cluster:
    [member], (relay, sibling, leaf) = cluster.members, cluster.brokers
    cluster.require_success(2, "put", "job/1/ready", "1")
    upgrade_nodes(cluster, member, sibling, leaf)
    cluster.require_success(1, "put", "job/1/ready", "2")
    for node in (member, leaf):
        check_condition(wait_for_refusal(cluster, node, relay["name"]), f"{node['name']} did not log the upgrade step")

    arguments = ["barrier", "job/1/step", "--size", "2", "--timeout", "5s"]
    live_rank = cluster.start_client(1, *arguments, "--rank", "1")
    cluster.executable = PREVIOUS
    cluster.start_client(0, *arguments, "--rank", "0")
    message = live_rank.communicate()[1].strip()
    check_condition(
        live_rank.returncode != 0 and message.endswith("timed out; missing ranks: 0"),
        f"rank 1 exited with status {live_rank.returncode}: {message!r}; expected a timeout that names rank 0",
    )
exit_with_result("the relay was refused, and carried no arrival")
