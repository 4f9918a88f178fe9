"""A job must end if its script retries an Open MPI program that exited without finalize. --control finalizes.

Needs libpmix-dev, make, $ROOTCAST_SOURCE, and Open MPI in $ROOTCAST_OPENMPI_PREFIX.
"""

import os
import subprocess
import sys

from lib.scenario import Cluster, check_condition, exit_with_result, wait_until

RANK_SCRIPT = '"$0" && "$0"' if "--control" in sys.argv else '"$0"-crash || "$0"'
VARIABLES = {
    "OMPI_MCA_btl_tcp_if_include": "lo",
}
MPI_PREFIX = os.environ["ROOTCAST_OPENMPI_PREFIX"]
SOURCE = os.environ["ROOTCAST_SOURCE"]

with Cluster("--members", "1", "--brokers", "2") as cluster:
    build_directory = cluster.scratch.name
    program = build_directory + "/allreduce"
    subprocess.run(
        ["make", "-s", "-C", SOURCE + "/cmd/rootcast-pmix", "BUILD_DIRECTORY=" + build_directory], check=True
    )
    compile_argv = ["cc", SOURCE + "/examples/mpi/allreduce.c", f"-I{MPI_PREFIX}/include", f"-L{MPI_PREFIX}/lib"]
    compile_argv += [f"-Wl,-rpath,{MPI_PREFIX}/lib", "-lmpi"]
    subprocess.run([*compile_argv, "-o", program], check=True)
    crash_source = "#include <unistd.h>\nint MPI_Finalize(void) { sleep(1); _exit(3); }\n"
    subprocess.run([*compile_argv, "-o", program + "-crash", "-xc", "-"], input=crash_source, text=True, check=True)
    arguments = ["-n", "4", "--prefix", "job/1/", "--ranks-per-node", "2", "--timeout", "10s"]
    arguments += ["--pmix-helper", build_directory + "/rootcast-pmix", "--", "sh", "-c", RANK_SCRIPT, program]
    launchers = [
        cluster.start_client(
            index, "exec", f"--node-index={index}", *arguments, env={**cluster.build_environment(index), **VARIABLES}
        )
        for index in range(2)
    ]
    wait_until(lambda: all(launcher.poll() is not None for launcher in launchers), 40)
    statuses = [launcher.poll() for launcher in launchers]
    check_condition(None not in statuses, f"exit statuses within 40 s: {statuses}; expected the job to end")
exit_with_result(f"exit statuses: {statuses}")
