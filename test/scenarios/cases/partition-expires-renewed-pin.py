"""A pin that all members held, and that is renewed on a cut-off member, must not be reported as expired by the others.

A retryable error or the pinned value passes. With --control, the member is not cut off.
"""

import sys
import time

from launcher import Cluster
from lib.proxy import SwitchableLink
from lib.scenario import check_condition, exit_with_result

IS_CONTROL, KEY = "--control" in sys.argv, "job/1/owner"

with Cluster("--members", "3", "--brokers", "2") as cluster:
    *majority, holder = cluster.members
    links_to_majority, link_to_holder = [SwitchableLink(member) for member in majority], SwitchableLink(holder)
    cluster.restart_nodes(holder, cluster.brokers[0], flags=[link.flag for link in links_to_majority])
    cluster.restart_nodes(*majority, cluster.brokers[1], flags=[link_to_holder.flag])
    assert cluster.wait_for_members(20)
    token = cluster.require_success(0, "put", KEY, "old")
    cluster.require_success(0, "put", KEY, "new")
    exact_read = ("get", KEY, "--at", token)  # Each one renews the pin for 15 s.
    time.sleep(1)
    cluster.require_success(0, *exact_read)
    time.sleep(1)
    if not IS_CONTROL:
        for link in (*links_to_majority, link_to_holder):
            link.is_up.clear()
    for step in range(10):
        time.sleep(2)
        cluster.require_success(1, "put", KEY, str(step))
        if cluster.run_client(0, *exact_read)[0]:
            exit_with_result("the cut-off member no longer renewed the pin")
    status, output = cluster.run_client(1, *exact_read, timeout="3s")
    for link in (*links_to_majority, link_to_holder):
        link.is_up.set()
    time.sleep(3)
    later_result = cluster.run_client(1, *exact_read)
    print(f"in the partition: {(status, output)}; after it: {later_result}")
    is_expected = status == 75 or (status, output) == (0, "old")
    check_condition(
        is_expected, f"2 s after a renewal, the other broker returned status {status}, and later {later_result}"
    )
exit_with_result("the other broker did not report an expiry")
