"""`exec` and `lease run` must end their programs on a node whose /proc is mounted with hidepid=2.

The program is execute-only, so its process is not dumpable. With --control /proc has no hidepid.
Needs root, setpriv and unshare. The mount exists only in the commands' own mount namespace.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from lib.scenario import (
    ROOTCAST,
    Cluster,
    check_condition,
    exit_with_result,
    get_process_state,
    wait_for_exit,
    wait_until,
)

HIDEPID = "0" if "--control" in sys.argv else "2"
USER_ID = "219001"


def start_as_user(*arguments: str | bytes | int) -> subprocess.Popen:
    return cluster.start_process(
        [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount -t proc -o hidepid={HIDEPID} proc /proc && exec "$@"',
            "sh",
            "setpriv",
            "--reuid",
            USER_ID,
            "--regid",
            USER_ID,
            "--clear-groups",
            executable,
            *arguments,
        ],
        env=cluster.build_environment(0),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        cwd="/",
    )


with Cluster("--members", "1", "--brokers", "1") as cluster:
    for directory in (cluster.scratch.name, cluster.directory):
        os.chmod(directory, 0o755)
    executable, program = (
        shutil.copy(ROOTCAST, cluster.scratch.name),
        shutil.copy(shutil.which("sleep"), cluster.scratch.name),
    )
    os.chmod(program, 0o711)
    status, output = cluster.run_admin("grant", USER_ID, "job/1/")
    assert status == 0, output

    launcher = start_as_user(
        "exec",
        "-n",
        "2",
        "--prefix",
        "job/1/1/",
        "--pmix-helper=",
        "--",
        "sh",
        "-c",
        'if [ "$PMI_RANK" = 0 ]; then sleep 1; exit 7; fi; echo $$; exec "$0" 100',
        program,
    )
    holder = start_as_user(
        "lease", "run", "--ttl", "2s", "--", "sh", "-c", 'echo $$ "$ROOTCAST_LEASE"; exec "$0" 100', program
    )
    rank_pid = int(launcher.stdout.readline())
    worker_pid, lease = holder.stdout.readline().split()
    time.sleep(0.5)
    cluster.require_success(0, "lease", "revoke", lease)
    wait_until(lambda: launcher.poll() is not None and holder.poll() is not None, 15)
    check_condition(
        launcher.poll() == 7,
        f"exec has exit status {launcher.poll()} 14 s after rank 0 failed, expected 7; "
        f"rank 1 has state {get_process_state(rank_pid)}",
    )
    check_condition(
        holder.poll() == 1,
        f"lease run has exit status {holder.poll()} 15 s after its lease ended, expected 1; "
        f"its program has state {get_process_state(worker_pid)}",
    )
    for pid, parent in ((rank_pid, launcher), (int(worker_pid), holder)):
        if parent.poll() is None:
            os.kill(pid, signal.SIGKILL)
            wait_for_exit(parent, 10)
exit_with_result("both commands ended their programs")
