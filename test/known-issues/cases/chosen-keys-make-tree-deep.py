"""In a store from an earlier release, 50,000 keys that one job chose with store_id fail another job's listing.

--control writes as many keys of the same sizes without choosing them.
"""

import os
import shutil
import subprocess
import sys
import tomllib

from lib.programs import build_go_program
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--members", "1", "--brokers", "2") as cluster:
    member, cluster_file = cluster.members[0], cluster.directory + "/dev.toml"
    cluster.kill_nodes(member, *cluster.brokers)
    shutil.rmtree(member["data_dir"])
    shutil.rmtree(member["witness_dir"])
    flags = ["--cluster", cluster_file, "--name", member["name"]]
    flags += ["--data-dir", member["data_dir"], "--witness-dir", member["witness_dir"]]
    subprocess.run([os.environ["ROOTCAST_PREVIOUS_BINARY"], "member", "bootstrap", *flags], check=True)
    cluster.start_nodes(member, *cluster.brokers)
    for index in range(len(cluster.brokers)):
        cluster.require_success(index, "put", "job/0/ready", "")

    with open(cluster_file, "rb") as file:
        seed = tomllib.load(file)["store_id"]
    endpoints = [broker["endpoint"] for broker in cluster.brokers]
    argv = [build_go_program(cluster.scratch.name), *endpoints, seed, *sys.argv[1:]]
    result = subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=200, check=True).stdout.strip()
    check_condition(result == "listed", f"another job's listing of one key failed: {result}")
exit_with_result("another job listed its key")
