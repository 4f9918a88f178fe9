"""A second init_process_group("rootcast://...") in the same processes connects to the first group's addresses.

Two ranks initialize, reduce and destroy a gloo group three times, and rank 1 pauses for 1 s between the groups. With
--control, they use PyTorch's tcp:// in the same way. $ROOTCAST_PYTHON_PREFIX names a Python with PyTorch, as in
.ci/clients.
"""

import os
import shutil
import socket
import subprocess
import sys

from lib.scenario import Cluster, check_condition, collect_lines, exit_with_result, wait_for_exit

PYTHON = os.environ.get("ROOTCAST_PYTHON_PREFIX", os.path.expanduser("~/.cache/rootcast/python")) + "/bin/python"
WORKER_SOURCE = """
import datetime, sys, time, torch, rootcast.torch, torch.distributed as dist
url, rank = sys.argv[1], int(sys.argv[2])
for group_number in range(1, 4):
    dist.init_process_group("gloo", init_method=url, rank=rank, world_size=2, timeout=datetime.timedelta(seconds=15))
    total = torch.ones(1)
    dist.all_reduce(total)
    print("group", group_number, "sum", total.item(), flush=True)
    dist.destroy_process_group()
    time.sleep(0.3 + rank)
"""

with Cluster("--brokers", "2") as cluster:
    directory = cluster.scratch.name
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
    with socket.create_server(("127.0.0.1", 0)) as probe:
        url = f"tcp://127.0.0.1:{probe.getsockname()[1]}" if "--control" in sys.argv else "rootcast://job/42/1/"
    workers = []
    for rank in range(2):
        environment = {
            **cluster.build_environment(rank),
            "PYTHONPATH": directory + "/packages",
            "GLOO_SOCKET_IFNAME": "lo",
            "RES_OPTIONS": "attempts:0",
            "OMP_NUM_THREADS": "1",
        }
        worker = cluster.start_process(
            [PYTHON, "-c", WORKER_SOURCE, url, str(rank)],
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        workers.append((worker, collect_lines(worker.stdout)))
    for rank, (worker, lines) in enumerate(workers):
        status = wait_for_exit(worker, 45)
        group_count = sum(line.startswith("group ") for line in lines)
        check_condition(
            status == 0,
            f"rank {rank} completed {group_count} of 3 groups; exit status {status}; last output: "
            f"{''.join(lines[-1:]).strip()[:250]}",
        )
exit_with_result("both ranks completed three process groups")
