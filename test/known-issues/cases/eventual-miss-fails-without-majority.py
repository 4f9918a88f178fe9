"""Without a majority, a broker whose version no running member has serves no read that misses its cache.

Of three members, one misses the last commit, and the other two then die. The survivor serves, and its snapshot is fresh
enough for an eventual read and for the first commit's token. With --control, the survivor has the last commit.
"""

import sys
import time

from lib.scenario import Cluster, abort_scenario, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv

with Cluster("--brokers", "2") as cluster:
    assert cluster.wait_for_members()
    old_token = cluster.require_success(0, "put", "job/1/config", "x")
    statuses = cluster.get_member_statuses()
    survivor, *others = sorted(cluster.members, key=lambda member: statuses[member["name"]]["role"] == "leader")
    time.sleep(1)
    if not IS_CONTROL:
        cluster.kill_nodes(survivor)
    new_token = cluster.require_success(0, "put", "job/1/step", "1")
    cluster.require_success(0, "get", "job/1/step", "--token", new_token)
    time.sleep(1)
    cluster.kill_nodes(*others, *([survivor] if IS_CONTROL else []))
    cluster.start_nodes(survivor)
    cluster.restart_nodes(cluster.brokers[1])
    time.sleep(6)

    calls = [
        ("get", "job/1/config", "--eventual"),
        ("get", "job/1/config", "--token", old_token),
        ("list", "job/1/", "--eventual"),
    ]
    # The restarted broker has the survivor's version, which shows that the survivor serves these calls.
    for call in calls:
        status, output = cluster.run_client(1, *call)
        if status:
            abort_scenario(f"the restarted broker did not serve {call[0]} {call[2]}: {output}")
    clients = [(call, cluster.start_client(0, *call, "--timeout", "8s")) for call in calls]
    for call, client in clients:
        check_condition(
            client.wait() == 0,
            f"{call[0]} {call[2]} exited with {client.returncode} on the broker that is ahead of the survivor",
        )
        print(*call, "->", client.stdout.read().strip() or client.stderr.read().strip())
exit_with_result("the broker served the reads that need no majority")
