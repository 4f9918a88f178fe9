"""An elastic torchrun job must accept a further node. --control turns off PyTorch's cached TCPStore address.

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
    wait_until,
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
        "--max-restarts=3",
        *arguments,
        directory + "/worker.py",
    ]
    agent = cluster.start_process(argv, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return agent, collect_lines(agent.stdout)


EXTRA_ENVIRONMENT = {"TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1"} if "--control" in sys.argv else {}
WORKER_SOURCE = """
import time, rootcast.torch, torch.distributed as dist
dist.init_process_group("gloo", init_method="rootcast://")
print("world size", dist.get_world_size())
if dist.get_world_size() == 1:
    time.sleep(60)
dist.destroy_process_group()
"""

with Cluster("--brokers", "1") as cluster:
    arguments = ["--nnodes=1:2", "--rdzv-conf=last_call_timeout=1,read_timeout=15"]
    # Ranks follow the order of the addresses, so the first agent keeps rank 0.
    agents = [start_agent(cluster, "--local-addr=127.15.0.1", *arguments)]
    if not wait_until(lambda: "world size 1\n" in agents[0][1], 40):
        abort_scenario("the first worker did not start: " + "".join(agents[0][1][-5:]))
    agents.append(start_agent(cluster, "--local-addr=127.15.0.2", *arguments))
    for index, (agent, lines) in enumerate(agents):
        status = wait_for_exit(agent, 50)
        check_condition(
            status == 0 and "world size 2\n" in lines,
            f"agent {index} has exit status {status}: {''.join(lines[-1:]).strip()}",
        )
exit_with_result("the job restarted with both nodes")
