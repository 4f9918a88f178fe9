"""A later Open MPI 4 program with an asynchronous modex must be refused, also if an MCA parameter file sets that mode.

Otherwise it can read the first program's addresses, and crash or hang. --control sets the mode in the environment.
Needs libpmix-dev, make, $ROOTCAST_SOURCE, and Open MPI 4 in $ROOTCAST_OPENMPI4_PREFIX.
"""

import os
import sys
from pathlib import Path
from subprocess import check_call

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result, wait_for_exit

prefix, source = os.environ["ROOTCAST_OPENMPI4_PREFIX"], os.environ["ROOTCAST_SOURCE"]
with Cluster("--members", "1", "--brokers", "1") as cluster:
    directory = cluster.scratch_directory
    check_call(["make", "-s", "-C", source + "/cmd/rootcast-pmix", "BUILD_DIRECTORY=" + directory])
    compiler_flags = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi"]
    check_call(["cc", "-o", directory + "/program", source + "/examples/mpi/allreduce.c", *compiler_flags])
    Path(directory, "mca.conf").write_text("pmix_base_async_modex=1\n")
    setting = "pmix_base_async_modex=1" if "--control" in sys.argv else f"mca_base_param_files={directory}/mca.conf"
    script = f'export OMPI_MCA_btl_tcp_if_include=lo PMIX_MCA_gds=^ds21; "$0" && OMPI_MCA_{setting} "$0"'
    flags = ["-n4", "--prefix=job/1/", "--ranks-per-node=2", f"--pmix-helper={directory}/rootcast-pmix"]
    launchers = [
        cluster.start_client(0, "exec", f"--node-index={index}", *flags, "sh", "-c", script, directory + "/program")
        for index in range(2)
    ]
    status = wait_for_exit(launchers[0], 15)
    is_refused = status == 2 and "direct modex" in launchers[0].stderr.read()
    check_condition(is_refused, f"the second program was not refused: status {status}")
exit_with_result("the second program was refused")
