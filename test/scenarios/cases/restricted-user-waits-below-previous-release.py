"""A restricted user's watch, key wait, barrier and inspection work through a new leaf whose parent runs release 0.9.0.

Such a parent closes the connection on a request that names its user.
"""

import json

from launcher import ROOTCAST, Cluster, wait_until
from lib.releases import get_release_path
from lib.scenario import check_condition, collect_lines, exit_with_result
from lib.users import finish_process, prepare_cluster, require_admin, run_as_user, start_as_user

USER = 5001

with Cluster("--members", "1", "--brokers", "1", executable=get_release_path("0.9.0")) as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", USER)
    cluster.executable = ROOTCAST
    cluster.restart_nodes(cluster.brokers[0])
    assert wait_until(lambda: run_as_user(cluster, USER, 0, "put", "job/1/first", "1")[0] == 0, 20)
    lines = collect_lines(start_as_user(cluster, USER, 0, "watch", "job/1/key").stdout)
    waiter = start_as_user(cluster, USER, 0, "get", "--wait", "job/1/key", "--timeout", "30s")
    assert wait_until(lambda: lines, 10)

    def is_key_awaited() -> bool:
        status, output = run_as_user(cluster, USER, 0, "job", "inspect", "job/1/", "--json")
        return status == 0 and bool(json.loads(output)["awaited_keys"])

    check_condition(wait_until(is_key_awaited, 10), "job inspect shows no awaited key")
    status, output = run_as_user(cluster, USER, 0, "barrier", "job/1/b", "--size", 1, "--rank", 0, "--timeout", "10s")
    check_condition(status == 0, f"the barrier exited with status {status}: {output}")
    run_as_user(cluster, USER, 0, "put", "job/1/key", "written")
    check_condition(finish_process(waiter) == (0, "written"), "the key wait failed")
    check_condition(wait_until(lambda: any("written" in line for line in lines), 10), f"the watch printed {lines}")
exit_with_result("all calls succeeded")
