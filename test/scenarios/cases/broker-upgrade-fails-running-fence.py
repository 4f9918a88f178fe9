"""A fence of this release survives the upgrade of its broker from release 0.8.0, as a put does.

The broker's link takes 500 ms, so that the restart falls between the commit and its reply. Nodes of 0.8.0 cannot
join this release, so all nodes restart together. --control restarts them without upgrading them.
"""

import signal
import sys

from launcher import ROOTCAST, Cluster, wait_for_exit, wait_until
from lib.releases import get_release_path
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "3", "--brokers", "2", executable=get_release_path("0.8.0")) as cluster:
    broker = cluster.brokers[0]
    cluster.restart_nodes(broker, flags=["--link-delay=500ms"])
    cluster.executable = ROOTCAST
    cluster.require_success(0, "put", "ready", "")
    fence = cluster.start_client(0, "fence", "job/1/start", "--rank=0", "--size=1", "--timeout=30s", "job/1/fence", "x")
    put = cluster.start_client(0, "put", "--timeout=30s", "job/1/put", "x")
    assert wait_until(lambda: len(cluster.require_success(1, "list", "job/1/").splitlines()) == 2, 10)
    cluster.signal_nodes(signal.SIGTERM, broker)
    assert wait_for_exit(broker["pid"], 15)
    cluster.executable = get_release_path("0.8.0") if "--control" in sys.argv else ROOTCAST
    cluster.restart_nodes(*cluster.members, *cluster.brokers)
    for name, process in (("put", put), ("fence", fence)):
        message = process.communicate(timeout=60)[1].strip()
        check_condition(process.returncode == 0, f"the {name} exited with status {process.returncode}: {message}")
exit_with_result("the fence and the put succeeded")
