"""An outage in which the disks of both followers hang expires no lease, and ends no job.

With --control, the same followers are paused for the same time. Needs root and a loop device.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from launcher import Cluster
from lib.scenario import abort_scenario, check_condition, exit_with_result

OUTAGE_SECONDS = 25
is_control = "--control" in sys.argv


def run_command(*argv: str) -> None:
    subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)


with Cluster("--brokers", "2") as cluster, contextlib.ExitStack() as cleanup:
    leader, *followers = cluster.members
    mount = cluster.directory + "/mount"
    os.mkdir(mount)
    run_command("truncate", "-s", "2G", mount + ".image")
    run_command("mkfs.ext4", "-q", mount + ".image")
    run_command("mount", "-o", "loop", mount + ".image", mount)
    cleanup.callback(subprocess.run, ["umount", "-l", mount])
    cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount], stderr=subprocess.DEVNULL)
    for follower in followers:
        cluster.kill_nodes(follower)
        run_command("cp", "-a", follower["data_dir"], f"{mount}/{follower['name']}")
        cluster.start_nodes(follower, flags=("--data-dir", f"{mount}/{follower['name']}"))
        if not cluster.wait_for_members(20):
            abort_scenario("the members did not start")
    if cluster.run_admin("member", "transfer-leader", leader["name"])[0]:
        abort_scenario("the leader did not change")

    job_flags = ("-n", "2", "--prefix", "job/1/0/", "--ranks-per-node", "1", "--ttl", "4s")
    program = ("sleep", str(OUTAGE_SECONDS + 12))
    launchers = [
        cluster.start_client(index, "exec", *job_flags, "--node-index", str(index), "--", *program) for index in (0, 1)
    ]
    time.sleep(3)
    lease = cluster.require_success(0, "lease", "grant", "--ttl", "10s")
    if is_control:
        cluster.signal_nodes(signal.SIGSTOP, *followers)
    else:
        run_command("fsfreeze", "--freeze", mount)
    time.sleep(OUTAGE_SECONDS)
    if is_control:
        cluster.signal_nodes(signal.SIGCONT, *followers)
    else:
        run_command("fsfreeze", "--unfreeze", mount)

    status, message = cluster.run_client(0, "lease", "renew", lease)
    check_condition(status == 0, f"a lease of 10 s that was granted just before the outage is gone: {message}")
    for launcher in launchers:
        message = launcher.communicate(timeout=60)[1].strip()
        check_condition(launcher.returncode == 0, f"a launcher exited with status {launcher.returncode}: {message}")
exit_with_result(f"the lease and the job outlasted an outage of {OUTAGE_SECONDS} s")
