"""A waiting `rootcast lock` that gets SIGTERM leaves the queue. With --control it leaves at its --timeout."""

import sys

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    holder_key = cluster.require_success(0, "put", "--sequential", "locks/job/", "")
    waiter = cluster.start_client(0, "lock", "locks/job", "--ttl", "60s", "--timeout", "3s", "--", "true")
    assert wait_until(lambda: cluster.require_success(0, "list", "locks/job/", "--count") == "2", 3)
    if "--control" not in sys.argv:
        waiter.terminate()
    waiter.wait()
    cluster.require_success(0, "delete", holder_key)
    status, message = cluster.run_command("lock", "locks/job", "--timeout", "3s", "--", "true", broker_indexes=[0])
    check_condition(status == 0, f"the next contender exited with {status}: {message}")
exit_with_result("the next contender got the lock")
