"""A job on several nodes outlasts two suspensions, and still notices a launcher that was killed during one.

A suspension is SIGTSTP and then SIGSTOP, as under Slurm. It lasts until a lease with the launchers' TTL has expired.
Each job has 4 nodes, of which 2 wait at a barrier with exited ranks. --control does not suspend the jobs.
"""

import signal
import subprocess
import sys
from pathlib import Path

from launcher import Cluster, wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

NODE_COUNT, TTL_SECONDS = 4, 4
RANK_SCRIPT = """
pmi() { echo "$1" >&3; read -r response <&3; }
pmi "cmd=init pmi_version=1 pmi_subversion=1"
pmi cmd=get_my_kvsname; name=${response##*kvsname=}
pmi "cmd=put kvsname=$name key=address$PMI_RANK value=host$PMI_RANK"
pmi cmd=barrier_in
echo ready
if [ "$PMI_RANK" -lt 2 ]; then until [ -e "$0" ]; do sleep 0.2; done; fi
pmi "cmd=get kvsname=$name key=address3"; echo "$response"
pmi cmd=finalize
"""


def start_job(prefix: str) -> list[subprocess.Popen]:
    flags = ["-n", str(NODE_COUNT), "--ranks-per-node=1", f"--prefix={prefix}", f"--ttl={TTL_SECONDS}s"]
    program = ["--pmix-helper=", "sh", "-c", RANK_SCRIPT, str(gate)]
    launchers = [
        cluster.start_process(
            [cluster.executable, "exec", *flags, f"--node-index={index}", *program],
            env=cluster.build_environment(index % 2),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        for index in range(NODE_COUNT)
    ]
    for launcher in launchers:
        assert launcher.stdout.readline() == "ready\n"
    return launchers


def list_lease_ttls(prefix: str) -> list[str]:
    """Return the TTL of each lease that has keys under prefix."""
    table = cluster.require_success(0, "job", "inspect", prefix).partition("Leases:")[2]
    return [line.split()[2] for line in table.splitlines()[2:]]


def has_usual_leases(prefix: str, count: int) -> bool:
    return list_lease_ttls(prefix).count(f"{TTL_SECONDS * 3 // 2}s") == count


def suspend_launchers(launchers: list[subprocess.Popen], prefix: str) -> None:
    for launcher in launchers:
        launcher.send_signal(signal.SIGTSTP)
    wait_until(lambda: has_usual_leases(prefix, 0), 20)
    for launcher in launchers:
        launcher.send_signal(signal.SIGSTOP)


def wait_for_lease_expiry() -> None:
    lease = cluster.require_success(0, "lease", "grant", f"--ttl={TTL_SECONDS * 2}s").strip()
    cluster.require_success(0, "put", "timer", "", "--lease", lease)
    if not wait_until(lambda: cluster.run_client(0, "get", "timer")[0] == 1, 60):
        abort_scenario("a lease did not expire")


def resume_launchers(launchers: list[subprocess.Popen]) -> None:
    for launcher in launchers:
        launcher.send_signal(signal.SIGCONT)


with Cluster("--members", "1", "--brokers", "2") as cluster:
    gate = Path(cluster.scratch_directory, "gate")
    resumed = start_job("job/resumed/")
    if "--control" not in sys.argv:
        killed = start_job("job/killed/")
        suspend_launchers(killed, "job/killed/")
        killed.pop(1).kill()
        for _ in range(2):
            suspend_launchers(resumed, "job/resumed/")
            wait_for_lease_expiry()
            resume_launchers(resumed + killed)
            is_restored = wait_until(lambda: has_usual_leases("job/resumed/", NODE_COUNT), 30)
            check_condition(is_restored, f"the resumed job has leases with the TTLs {list_lease_ttls('job/resumed/')}")
        statuses = [wait_for_exit(launcher, 60) for launcher in killed]
        check_condition(statuses == [2] * 3, f"the peers of a killed launcher have the statuses {statuses}")
    gate.touch()
    for launcher in resumed:
        launcher.wait(60)
        output = launcher.stdout.read()
        check_condition(
            launcher.returncode == 0 and "value=host3" in output,
            f"a resumed launcher printed {output!r}, and exited with {launcher.returncode}",
        )
    keys = cluster.require_success(0, "list", "job/")
    check_condition(not keys, f"the jobs left the keys {keys!r}")
exit_with_result("one job finished, and the other noticed its killed launcher")
