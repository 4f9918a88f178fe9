"""A member whose volume is unmounted must wait for it, and not recover into the bare mount point."""

import os
import subprocess

from launcher import wait_until
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    member = store.members[0]
    directory = member["data_dir"]
    mount_argv, unmount_argv = ["mount", "--bind", directory + ".volume", directory], ["umount", "--lazy", directory]
    os.mkdir(directory)
    os.mkdir(directory + ".volume")
    subprocess.run(mount_argv, check=True)
    store.callback(subprocess.run, unmount_argv)
    store.start_store()

    subprocess.run(unmount_argv, check=True)
    is_waiting = wait_until(lambda: store.count_log_lines(member, "is not mounted"), 20)
    check_condition(is_waiting, "the member does not await its volume")
    store.require_success(0, "put", "job/1/key", "value")
    check_condition(not os.listdir(directory), f"the bare mount point has the files {os.listdir(directory)}")
    subprocess.run(mount_argv, check=True)
    check_condition(store.wait_for_members(20), "the member did not return with its volume")
    check_condition(not store.count_log_lines(member, "until it has recovered"), "the intact volume needed a recovery")
exit_with_result("the member awaited its volume")
