"""The program of `rootcast lock` reads all that earlier holders wrote (docs/queues.md).

lock has --session FILE, and its program inherits another file in ROOTCAST_SESSION and reads at a lagging broker.
--control omits the flag.
"""

import sys

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

with Cluster("--members", "1", "--brokers", "2", "--announce-delay", "60s") as cluster:
    prepare_cluster(cluster)
    environment = {**cluster.build_environment(0), "ROOTCAST_SESSION": cluster.scratch_directory + "/inherited"}
    read_command = ("get", "job/1/state", "--endpoint", cluster.brokers[1]["endpoint"])
    cluster.require_success(0, "put", "job/1/state", "old")
    cluster.start_client(0, *read_command, env=environment).wait()
    assert cluster.start_client(0, "lock", "locks/job", "--", "rootcast", "put", "job/1/state", "new").wait() == 0
    flags = [] if "--control" in sys.argv else ["--session", cluster.scratch_directory + "/flag"]
    holder = cluster.start_client(0, "lock", "locks/job", *flags, "--", "rootcast", *read_command, env=environment)
    value = holder.communicate(timeout=20)[0].strip()
    check_condition(value == "new", f"the holder read {value!r} after the previous holder had written 'new'")
exit_with_result("the holder read the previous holder's write")
