"""Puts of 200 KB succeed, in a median of at most 2 s, while 3,000 callers of small commits saturate the members.

With --control there are 200 callers.
"""

import json
import os
import subprocess
import sys

from launcher import Cluster
from lib.programs import build_go_program
from lib.scenario import check_condition, exit_with_result

CORE_COUNT, MAX_MEDIAN_SECONDS = 4, 2

# The nodes and the callers inherit the affinity. On 14 cores, this load leaves the median below the limit.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORE_COUNT:])

with Cluster("--members", "3", "--brokers", "2") as cluster:
    program = build_go_program(cluster.scratch_directory)
    caller_count = "200" if "--control" in sys.argv else "3000"
    endpoints = [broker["endpoint"] for broker in cluster.brokers]
    result = json.loads(subprocess.check_output([program, caller_count, *endpoints], timeout=60))
    summary = (
        f"large puts took a median of {result['median_seconds']:.3f} s, and {result['failed_count']} failed,"
        f" beside {result['small_commits_per_second']:.0f} small commits a second"
    )
    check_condition(result["median_seconds"] <= MAX_MEDIAN_SECONDS and result["failed_count"] == 0, summary)
    cluster.kill_nodes(*cluster.members)
exit_with_result(summary)
