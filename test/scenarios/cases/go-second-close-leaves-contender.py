"""A Go program that closes both its clients leaves no contender under the lease that one of them has resumed.

Its Lock, through the other client, times out during a restart of the broker. With --control, it has one client.
"""

import shlex
import subprocess
import sys
import tempfile
import time

from launcher import Cluster, wait_until
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster


def count_contenders() -> int:
    return len(cluster.require_success(1, "list", "job/1/lock/").split())


with tempfile.TemporaryDirectory() as directory, Cluster("--members", "1", "--brokers", "2") as cluster:
    program = shlex.join([build_go_program(directory), *sys.argv[1:]])
    prepare_cluster(cluster)
    holder = cluster.start_client(1, "lock", "job/1/lock", "--", "sh", "-c", "echo started; exec sleep 60")
    assert holder.stdout.readline() == "started\n"
    script = f"{program}; echo exited; exec sleep 60"
    job = cluster.start_client(0, "lease", "run", "--ttl=30s", "--", "sh", "-c", script, stderr=subprocess.STDOUT)
    assert wait_until(lambda: count_contenders() == 2, 10)
    cluster.kill_nodes(cluster.brokers[0])
    time.sleep(4)
    cluster.start_nodes(cluster.brokers[0])
    print(job.stdout.readline(), end="")
    assert job.stdout.readline() == "exited\n"
    check_condition(
        wait_until(lambda: count_contenders() == 1, 5), "the program closed both clients, and left its contender"
    )
exit_with_result("only the holder has a key")
