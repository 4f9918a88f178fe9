"""Unmodified Open MPI 4 programs must run: two in turn in one rank's script, each with direct modex.

The script tries the default PMIx store and PMIX_MCA_gds=hash, and fails if neither works. --control runs one program.
Needs libpmix-dev, make, $ROOTCAST_SOURCE, and Open MPI 4 in $ROOTCAST_OPENMPI4_PREFIX.
"""

import os
import subprocess
import sys

from lib.scenario import Cluster, check_condition, exit_with_result, wait_for_exit

RANK_SCRIPT = '"$0"' if "--control" in sys.argv else '"$0" && "$0"'
MPI_PREFIX = os.environ.get("ROOTCAST_OPENMPI4_PREFIX", os.path.expanduser("~/.cache/rootcast/openmpi4"))
SOURCE = os.environ["ROOTCAST_SOURCE"]
DIRECT_MODEX = {
    "OMPI_MCA_pmix_base_async_modex": "1",
    "OMPI_MCA_pmix_base_collect_data": "0",
    "OMPI_MCA_btl_tcp_if_include": "lo",
}

with Cluster("--members", "1", "--brokers", "2") as cluster:
    build_directory = cluster.scratch.name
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
    statuses = {}
    for store_name, variables in (("default", {}), ("hash", {"PMIX_MCA_gds": "hash"})):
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
            )
            for node_index in range(2)
        ]
        statuses[store_name] = [wait_for_exit(launcher, 20) for launcher in launchers]
    check_condition(
        [0, 0] in statuses.values(), f"exit statuses by PMIx store: {statuses}; expected [0, 0] for at least one"
    )
exit_with_result(f"exit statuses by PMIx store: {statuses}")
