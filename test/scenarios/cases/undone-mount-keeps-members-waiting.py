"""Members must return when a mount that has hidden their data directories is undone."""

import os
import subprocess
from functools import partial

from launcher import wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    store.start_store()
    store.require_success(0, "put", "job/1/key", "value")
    for member in store.members:
        os.mkdir(member["data_dir"] + ".mistake")
        subprocess.run(["mount", "--bind", member["data_dir"] + ".mistake", member["data_dir"]], check=True)
    for member in store.members:
        assert wait_until(partial(store.count_log_lines, member, "reopened the data directory"), 20)
    for member in store.members:
        subprocess.run(["umount", "--lazy", member["data_dir"]], check=True)
    result = store.run_client(0, "get", "job/1/key", "--latest", timeout="20s")
    check_condition(result == (0, "value"), f"with the directories uncovered, the read returned {result}")
exit_with_result("the members returned")
