"""Release 0.8.0 must refuse a data directory that this release has bootstrapped: exit with 2, change nothing, and
report no corruption.

With --control, the store has also started before.
"""

import sys
from pathlib import Path

from launcher import Deployment
from lib.releases import get_release_path
from lib.scenario import check_condition, exit_with_result, wait_for_exit


def read_files(directory: str) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in Path(directory).iterdir()}


with Deployment("kv1", "kv2", "kv3") as cluster:
    kv1 = cluster.members[0]
    if "--control" in sys.argv:
        cluster.start_store()
        cluster.kill_nodes(*cluster.members)
    else:
        cluster.bootstrap_members()
    original_files = read_files(kv1["data_dir"])
    cluster.executable = get_release_path("0.8.0")
    cluster.start_nodes(kv1)
    status = wait_for_exit(kv1["process"], 5)
    last_line = cluster.read_log(kv1)[-1]
    changed_names = [
        name for name, contents in read_files(kv1["data_dir"]).items() if original_files.get(name) != contents
    ]
    check_condition(status == 2, f"the exit status after 5 s is {status}, expected 2")
    check_condition(not changed_names, f"release 0.8.0 changed {changed_names}")
    corruption_lines = [line for line in cluster.read_log(kv1) if "corrupt" in line]
    check_condition(not corruption_lines, f"it reported corruption: {corruption_lines[:1]}")
exit_with_result(last_line)
