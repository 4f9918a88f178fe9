"""A new leaf serves ranges through a relay and a member of release 0.8.0. A broker of that release refuses them."""

import subprocess

from launcher import Cluster
from lib.releases import get_release_path, upgrade_nodes
from lib.scenario import check_condition, exit_with_result

RELAY, LEAF = 0, 2
KEYS = [f"queue/{index:05}" for index in range(20_000)]


def list_queue(cluster: Cluster, broker_index: int, *flags: str) -> tuple[list[str], str]:
    process = cluster.start_client(broker_index, "list", "queue/", *flags)
    output, message = process.communicate()
    return output.split(), message


with Cluster("--members", "1", "--brokers", "3", "--fanout", "2", executable=get_release_path("0.8.0")) as cluster:
    subprocess.run(
        [cluster.executable, "txn", "--endpoint", cluster.brokers[RELAY]["endpoint"]],
        input="".join(f"put {key} value\n" for key in KEYS).encode(),
        stdout=subprocess.DEVNULL,
        check=True,
    )
    upgrade_nodes(cluster, cluster.brokers[LEAF])
    for broker_index, flags, expected in (
        (LEAF, ["--count", "--start", KEYS[77], "--end", KEYS[19_000]], ["18923"]),
        (LEAF, ["--reverse", "--end", KEYS[15_000]], KEYS[14_999::-1]),
        (RELAY, ["--start", KEYS[5], "--limit", "3"], KEYS[5:8]),
    ):
        lines, message = list_queue(cluster, broker_index, *flags)
        check_condition(
            lines == expected, f"{flags} printed {len(lines)} lines and {message!r}; expected {len(expected)}"
        )
    for flag in ("--count", "--reverse", "--end=queue/1"):
        lines, message = list_queue(cluster, RELAY, flag)
        check_condition(not lines and "release 0.9.0" in message, f"{flag} printed {message!r}; expected a refusal")
exit_with_result("the new leaf served the ranges, and the old broker's client named the upgrade")
