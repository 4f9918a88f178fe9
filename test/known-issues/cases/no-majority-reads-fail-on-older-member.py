"""Without a majority, a broker that is attached to a member with an older version serves no uncached key and no
listing.

Of five members, one misses the last commit, and three others then die. A survivor with the last commit keeps serving.
With --control, no member misses the commit.
"""

import sys
import time

from lib.scenario import Cluster, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv

with Cluster("--members", "5", "--brokers", "5") as cluster:
    assert cluster.wait_for_members()
    old_token = cluster.require_success(0, "put", "job/1/config", "x")
    statuses = cluster.get_member_statuses()
    outdated, current, *others = sorted(
        cluster.members, key=lambda member: statuses[member["name"]]["role"] == "leader"
    )
    time.sleep(0.5)
    if not IS_CONTROL:
        cluster.kill_nodes(outdated)
    new_token = cluster.require_success(0, "put", "job/1/step", "1")
    for index in range(5):
        cluster.require_success(index, "get", "job/1/step", "--token", new_token)
    time.sleep(0.5)
    cluster.kill_nodes(current, *others, *([outdated] if IS_CONTROL else []))
    cluster.start_nodes(outdated)
    time.sleep(3)
    cluster.start_nodes(current)
    time.sleep(15)
    print(f"{outdated['name']} and {current['name']} run, and {current['name']} has {new_token}")

    calls = [
        ("get", "job/1/config", "--eventual"),
        ("get", "job/1/config", "--token", old_token),
        ("list", "job/1/", "--token", new_token),
    ]
    clients = [
        (index, call, cluster.start_client(index, *call, "--timeout", "8s")) for index in range(5) for call in calls
    ]
    for index, call, client in clients:
        if (
            not check_condition(
                client.wait() == 0, f"broker{index + 1}: {call[0]} {call[2]} exited with {client.returncode}"
            )
            and index == 0
        ):
            print(*call, client.stderr.read().strip())

    # The member with the last commit does serve: a broker that reaches only that member answers all three calls.
    cluster.kill_nodes(outdated)
    print("after", outdated["name"], "was killed:", [cluster.run_client(0, *call)[0] for call in calls])
exit_with_result("every broker served the reads that need no majority")
