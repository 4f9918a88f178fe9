"""A member with an old copy of its disk must recover once all other voters answer.

The first of five voters accepts a store ID, and its disk is copied. A restart of the second voter replaces that ID
before the first election. Two voters are then removed, and the first gets the copy back. With --control, no voter is
removed.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from lib.scenario import ROOTCAST, Cluster, abort_scenario, check_condition, exit_with_result, wait_until
from lib.users import require_admin

with Cluster("--members", "5", "--brokers", "1") as cluster:
    first, second, *others = cluster.members
    cluster.kill_nodes(*cluster.members, *cluster.brokers)
    for member in cluster.members:
        argv = [ROOTCAST, "member", "bootstrap", "--cluster", cluster.directory + "/dev.toml", "--name", member["name"]]
        for flag, directory in (("--data-dir", member["data_dir"]), ("--witness-dir", member["witness_dir"])):
            shutil.rmtree(directory)
            argv += [flag, directory]
        subprocess.run(argv, check=True)
    log_path = Path(cluster.directory, "logs", first["name"] + ".log")
    log_path.unlink()

    cluster.start_nodes(first, second)
    time.sleep(3)
    cluster.kill_nodes(second)
    cluster.start_nodes(*others)
    if not wait_until(lambda: '"every member has confirmed' in log_path.read_text(), 10):
        abort_scenario("the first voter did not accept its disk")
    time.sleep(1)
    cluster.kill_nodes(first)
    disk_copy = shutil.copytree(first["data_dir"], cluster.scratch.name + "/copy")
    cluster.start_nodes(first, second, *cluster.brokers)
    if not cluster.wait_for_members(20):
        abort_scenario("the store did not start")

    if "--control" not in sys.argv:
        for _ in range(2):
            removed = cluster.members.pop()
            require_admin(cluster, "member", "remove", removed["name"])
            cluster.kill_nodes(removed)
    cluster.kill_nodes(first)
    shutil.rmtree(first["data_dir"])
    shutil.move(disk_copy, first["data_dir"])
    cluster.start_nodes(first)
    check_condition(cluster.wait_for_members(15), "the voter with the old disk did not recover")
exit_with_result("the voter with the old disk recovered")
