"""A member that a removed voter's trial restore has stopped must resume, also after a restart.

kv4 replaces kv3 while kv2 is down, and kv3 then serves a trial restore. kv4 fails. While kv1 is paused, kv2 starts, and
restarts with its witness. kv1 and kv2 are a majority with intact disks. With --control, kv2 does not restart.
"""

import os
import signal
import sys
import time

from lib.deployment import Deployment, require_success
from lib.scenario import check_condition, exit_with_result


def copy_cluster_file(source_file: str, file_name: str, *omitted_members: str) -> str:
    """Return the path of a copy of source_file without omitted_members."""
    with open(source_file) as file:
        tables = file.read().split("\n\n")
    path = os.path.join(os.path.dirname(source_file), file_name)
    with open(path, "w") as file:
        file.write("\n\n".join(table for table in tables if not any(f'"{name}"' in table for name in omitted_members)))
    return path


with Deployment(3) as store:
    store.bootstrap_members(*store.members)
    store.start_nodes(*store.members, "b1")
    backup_file = store.directory + "/backup"
    require_success(store.run_client("b1", "put", "job/state", "1", timeout="20s"))
    time.sleep(2)
    require_success(store.run_admin("backup", backup_file))
    store.append_member("kv4")
    store.start_nodes("kv4")
    require_success(store.run_admin("member", "add", "kv4"))
    time.sleep(1)
    store.kill_nodes("kv2")
    time.sleep(2)
    require_success(store.run_admin("member", "remove", "kv3"))
    store.kill_nodes("kv3", "b1")
    production_file = copy_cluster_file(store.cluster_file, "production.toml", "kv3")

    store.cluster_file = copy_cluster_file(store.cluster_file, "trial.toml", "kv1", "kv2", "kv4")
    os.rename(store.directory + "/kv3", store.directory + "/kv3.old")
    store.start_nodes("kv3")
    time.sleep(1)
    require_success(store.run_admin("restore", backup_file))
    store.cluster_file = production_file
    store.start_nodes("b1")
    require_success(store.run_client("b1", "put", "job/state", "2", timeout="20s"))

    store.kill_nodes("kv4")
    store.processes["kv1"].send_signal(signal.SIGSTOP)
    store.start_nodes("kv2")
    time.sleep(1.5)
    if "--control" not in sys.argv:
        store.kill_nodes("kv2")
        store.start_nodes("kv2")
        time.sleep(1)
    store.processes["kv1"].send_signal(signal.SIGCONT)
    status, output = store.run_client("b1", "put", "job/state", "3", timeout="15s")
    check_condition(status == 0, f"with two intact voters of three, put exited with status {status}: {output}")
exit_with_result("the production store served")
