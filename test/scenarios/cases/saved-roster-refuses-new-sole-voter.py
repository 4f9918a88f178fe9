"""A scheduler whose cluster file lists one voter must reach that voter after a new bootstrap.

The first store gains a learner, which the scheduler saves in its roster file. Then all disks are lost, and kv1 is
bootstrapped again with the scheduler's file. With --control, the first store gains no learner.
"""

import os
import shutil
import sys

from launcher import allocate_address, require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1") as store:
    (kv1,), kv2 = store.members, store.describe_member("kv2", allocate_address())
    store.start_store()
    original_text, scheduler_directory = store.read_cluster_file(), store.directory + "/scheduler"
    os.makedirs(scheduler_directory + "/credentials")
    shutil.copy(store.directory + "/credentials/admin.pem", scheduler_directory + "/credentials")
    flags = ["--user", "1001", "--timeout", "6s", "--cluster", shutil.copy(store.cluster_file, scheduler_directory)]
    if "--control" not in sys.argv:
        addition = ("member", "add", f"kv2={kv2['address']}", "--learner")
        store.run_admin(*addition, timeout="1s")
        store.push_cluster_file(kv2)
        store.start_nodes(kv2)
        require_success(store.run_admin(*addition))
    require_success(store.run_command("job", "start", "job/1/", *flags))

    store.replace_disks(kv1, kv2)
    store.write_cluster_file(original_text)
    store.bootstrap_members()
    store.start_nodes(kv1)
    store.require_success(0, "put", "key", "value")
    status, output = store.run_command("job", "start", "job/2/", *flags)
    check_condition(status == 0, f"job start exited with {status} beside a serving store: {output}")
exit_with_result("job start reached the new store")
