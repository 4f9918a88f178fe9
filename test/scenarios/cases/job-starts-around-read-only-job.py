""" "job start" must refuse a prefix around another user's job, also after "grant --read-only" has suspended its writes.

With --control, the job's grant stays read-write.
"""

import sys

from launcher import Cluster, require_success, wait_until
from lib.scenario import check_condition, exit_with_result

with Cluster() as store:
    assert wait_until(lambda: '"feature_level":8' in store.run_client(0, "status", "--json")[1].replace(" ", ""), 20)
    require_success(store.run_admin("job", "start", "job/1/0/", "--user", "1001"))
    if "--control" not in sys.argv:
        require_success(store.run_admin("grant", "1001", "job/1/0/", "--read-only"))
    status, output = store.run_admin("job", "start", "job/1/", "--user", "1002")
    print(output, require_success(store.run_admin("grants")), sep="\n")
    check_condition(status == 1, f"the start around another user's job exited with {status}")
exit_with_result("the start around another user's job was refused")
