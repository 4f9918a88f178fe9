"""rootcast:// must use a new prefix after each restart, also with --start-method forkserver. --control uses spawn.

$ROOTCAST_PYTHON_PREFIX names a Python with PyTorch, as in .ci/clients.
"""

import os
import shutil
import subprocess
import sys

from lib.scenario import (
    Cluster,
    abort_scenario,
    check_condition,
    collect_lines,
    exit_with_result,
    wait_for_exit,
)

PYTHON = os.environ.get("ROOTCAST_PYTHON_PREFIX", os.path.expanduser("~/.cache/rootcast/python")) + "/bin/python"


def start_agent(cluster: Cluster, *arguments: str) -> tuple[subprocess.Popen, list[str]]:
    """Start torchrun with the package of $ROOTCAST_SOURCE. Return the process and the list of its output lines."""
    directory = cluster.scratch.name
    if not os.path.exists(directory + "/packages"):
        shutil.copytree(os.path.join(os.environ.get("ROOTCAST_SOURCE", "."), "clients/python"), directory + "/source")
        subprocess.run(
            [
                PYTHON,
                "-m",
                "pip",
                "install",
                "--quiet",
                "--no-index",
                "--no-deps",
                "--no-build-isolation",
                "--root-user-action=ignore",
                "--target",
                directory + "/packages",
                directory + "/source",
            ],
            check=True,
        )
        with open(directory + "/worker.py", "w") as file:
            file.write(WORKER_SOURCE)
    environment = {
        **cluster.build_environment(0),
        "PYTHONPATH": directory + "/packages",
        "PYTHONUNBUFFERED": "1",
        "GLOO_SOCKET_IFNAME": "lo",
        "RES_OPTIONS": "attempts:0",
        "OMP_NUM_THREADS": "1",
        **EXTRA_ENVIRONMENT,
    }
    argv = [
        PYTHON,
        "-m",
        "torch.distributed.run",
        "--rdzv-backend=rootcast",
        "--rdzv-id=42",
        "--local-addr=127.0.0.1",
        "--max-restarts=3",
        *arguments,
        directory + "/worker.py",
    ]
    agent = cluster.start_process(argv, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return agent, collect_lines(agent.stdout)


EXTRA_ENVIRONMENT = {}
# The worker prints the keys that its prefix has before its first write. The first attempt fails.
WORKER_SOURCE = """
import os, rootcast.torch, torch.distributed as dist
store, _, _ = next(dist.rendezvous("rootcast://"))
print("prefix", store.prefix, "has keys", store.list_keys())
dist.init_process_group("gloo", init_method="rootcast://")
if os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
    os._exit(1)
dist.destroy_process_group()
"""

with Cluster("--brokers", "1") as cluster:
    start_method = "spawn" if "--control" in sys.argv else "forkserver"
    agent, lines = start_agent(cluster, "--nnodes=1", "--run-path", f"--start-method={start_method}")
    wait_for_exit(agent, 80)
    reports = [line.strip() for line in lines if line.startswith("prefix ")]
    if len(reports) < 2:
        abort_scenario("the worker did not restart: " + "".join(lines[-5:]))
    check_condition(
        reports[0].split()[1] != reports[1].split()[1], f"first attempt: {reports[0]}; after the restart: {reports[1]}"
    )
exit_with_result(f"first attempt: {reports[0]}; after the restart: {reports[1]}")
