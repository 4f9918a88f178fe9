"""A rank's second Open MPI program must be refused at once if the first used direct modex across nodes.

The first program must succeed, and every launcher must name the cause. --control runs one program.
Needs libpmix-dev, make, $ROOTCAST_SOURCE, and Open MPI 4 in $ROOTCAST_OPENMPI4_PREFIX.
"""

import os
import subprocess
import sys

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result, wait_for_exit

IS_CONTROL = "--control" in sys.argv
RANK_SCRIPT = '"$0" && echo completed' + ("" if IS_CONTROL else ' && "$0" && echo completed')
MPI_PREFIX = os.environ.get("ROOTCAST_OPENMPI4_PREFIX", os.path.expanduser("~/.cache/rootcast/openmpi4"))
SOURCE = os.environ["ROOTCAST_SOURCE"]
DIRECT_MODEX = {
    "OMPI_MCA_pmix_base_async_modex": "1",
    "OMPI_MCA_pmix_base_collect_data": "0",
    "OMPI_MCA_btl_tcp_if_include": "lo",
}

with Cluster("--members", "1", "--brokers", "2") as cluster:
    build_directory = cluster.scratch_directory
    subprocess.run(
        ["make", "-s", "-C", SOURCE + "/cmd/rootcast-pmix", "BUILD_DIRECTORY=" + build_directory], check=True
    )
    subprocess.run(
        [
            "cc",
            "-o",
            build_directory + "/allreduce",
            SOURCE + "/examples/mpi/allreduce.c",
            f"-I{MPI_PREFIX}/include",
            f"-L{MPI_PREFIX}/lib",
            f"-Wl,-rpath,{MPI_PREFIX}/lib",
            "-lmpi",
        ],
        check=True,
    )
    for store_name, variables in (("default", {}), ("ds12", {"PMIX_MCA_gds": "^ds21"})):
        launchers = [
            cluster.start_client(
                node_index,
                "exec",
                "-n",
                "4",
                "--prefix",
                f"job/{store_name}/",
                "--node-index",
                str(node_index),
                "--ranks-per-node",
                "2",
                "--timeout",
                "10s",
                "--pmix-helper",
                build_directory + "/rootcast-pmix",
                "--",
                "sh",
                "-c",
                RANK_SCRIPT,
                build_directory + "/allreduce",
                env={**cluster.build_environment(node_index), **DIRECT_MODEX, **variables},
                stderr=subprocess.STDOUT,
            )
            for node_index in range(2)
        ]
        statuses = [wait_for_exit(launcher, 20) for launcher in launchers]
        if not check_condition(statuses == [0 if IS_CONTROL else 2] * 2, f"{store_name}: exit statuses {statuses}"):
            continue
        outputs = [launcher.stdout.read() for launcher in launchers]
        check_condition("completed" in "".join(outputs), f"{store_name}: the first program failed: {outputs}")
        is_refused = all("used direct modex" in output for output in outputs)
        check_condition(IS_CONTROL or is_refused, f"{store_name}: a launcher did not name the cause: {outputs}")
exit_with_result("the first program ran, and no second one hung")
