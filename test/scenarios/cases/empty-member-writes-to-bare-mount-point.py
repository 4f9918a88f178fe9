"""A member whose empty volume is unmounted while it awaits its peers must not recover into the bare mount point."""

import os
import signal
import subprocess

from launcher import wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    kv1, *peers = store.members
    directory = kv1["data_dir"]
    store.start_store()
    store.replace_disks(kv1)
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "volume", directory], check=True)
    store.signal_nodes(signal.SIGSTOP, *peers)
    store.start_nodes(kv1)
    assert wait_until(lambda: store.count_log_lines(kv1, "data directory is empty"), 20)
    subprocess.run(["umount", "--lazy", directory], check=True)
    store.signal_nodes(signal.SIGCONT, *peers)
    assert wait_until(lambda: os.listdir(directory) or store.count_log_lines(kv1, "is not mounted"), 30)
    if check_condition(not os.listdir(directory), f"the bare mount point has {os.listdir(directory)}"):
        subprocess.run(["mount", "-t", "tmpfs", "volume", directory], check=True)
        check_condition(store.wait_for_members(30), "kv1 did not recover into a new volume")
        store.kill_nodes(kv1)
        subprocess.run(["umount", "--lazy", directory], check=True)
exit_with_result("the member waited for a volume")
