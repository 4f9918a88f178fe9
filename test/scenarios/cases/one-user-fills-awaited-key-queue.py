"""`job inspect` shows a job's awaited keys while another user, on another node, lists those of its own job.

With --control the other user's 2,000 callers share 4 prefixes.
"""

import json
import sys
import time

from lib.racks import Rack, build_shared_program, start_program
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin, run_as_user, start_as_user

PREFIX_COUNT = 4 if "--control" in sys.argv else 2000

with Rack(3) as cluster:
    prepare_cluster(cluster)
    program = build_shared_program(cluster)
    require_admin(cluster, "job", "start", "job/1/", "--user", 5001)
    require_admin(cluster, "job", "start", "job/2/", "--user", 5002)
    start_as_user(cluster, 5002, 2, "get", "--wait", "job/2/address")
    assert start_program(cluster, program, 5001, 1, PREFIX_COUNT).stdout.readline() == "ready\n"
    time.sleep(2.5)
    errors = []
    for user in (5002, 0) * 3:
        status, output = run_as_user(cluster, user, 2, "job", "inspect", "job/2/", "--json")
        report = {"awaited_keys": [], "awaited_keys_error": output} if status else json.loads(output)
        if [row["key"] for row in report["awaited_keys"]] != ["job/2/address"]:
            errors.append(f"user {user}: {report.get('awaited_keys_error')}")
    check_condition(len(errors) < 2, f"{len(errors)} of 6 inspections of job/2/ lack its awaited key: {errors[:2]}")
exit_with_result("job inspect showed the awaited key")
