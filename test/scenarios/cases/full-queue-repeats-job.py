"""The manual's worker loop drains a queue that its producers have filled nearly to its quota.

With --control, the quota has space for one more job.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

MANUAL = Path(os.environ["ROOTCAST_SOURCE"], "docs/command-line.md").read_text()
LOOP = re.search(r"^running=.*?^done$", MANUAL, re.DOTALL | re.MULTILINE)[0]
JOB = "echo >> runs # " + "x" * 1000

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "quota", "set", "jobs/", "8KiB")
    job_count = 0
    while cluster.run_client(0, "put", "--sequential", "jobs/pending/", JOB)[0] == 0:
        job_count += 1
    if "--control" in sys.argv:
        require_admin(cluster, "quota", "set", "jobs/", "10KiB")
    environment = {**cluster.build_environment(0), "HOSTNAME": "n1"}
    statuses = [subprocess.call(["bash", "-c", LOOP], env=environment, cwd=cluster.scratch_directory) for _ in range(3)]
    run_count = Path(cluster.scratch_directory, "runs").read_text().count("\n")
    done_count = len(cluster.require_success(0, "list", "jobs/done/").split())
    check_condition(
        done_count == job_count,
        f"{done_count} of {job_count} jobs were filed after {run_count} runs, and the loop exited with {statuses}",
    )
exit_with_result("each job was filed")
