"""A later Open MPI 4 program with an asynchronous modex can read the first program's addresses, and crash or hang.

It must run correctly if an MCA parameter file sets that mode, and be refused if the environment does.
--control omits the mode from the file.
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
    Path(directory, "mca.conf").write_text("" if "--control" in sys.argv else "pmix_base_async_modex=1\n")

    def run_job(job_prefix: str, setting: str) -> tuple[int | None, str]:
        """Return the status and the output of node 0, whose ranks run one program without setting and four with it."""
        later_programs = f' && OMPI_MCA_{setting} "$0"' * 4
        script = f'export OMPI_MCA_btl_tcp_if_include=lo PMIX_MCA_gds=^ds21; "$0"{later_programs}'
        flags = ["-n4", f"--prefix={job_prefix}", "--ranks-per-node=2", f"--pmix-helper={directory}/rootcast-pmix"]
        program = ["sh", "-c", script, directory + "/program"]
        launchers = [cluster.start_client(0, "exec", f"--node-index={index}", *flags, *program) for index in range(2)]
        status = wait_for_exit(launchers[0], 45)
        return status, "" if status is None else "".join(launchers[0].communicate())

    status, output = run_job("job/1/", f"mca_base_param_files={directory}/mca.conf")
    check_condition(status == 0 and output.count("sum=6") == 10, f"with the file, the status is {status}: {output}")
    # The race is often won, so Open MPI also reports the mode that a rank would use.
    query = [f"{prefix}/bin/ompi_info", "--param", "pmix", "base", "--level", "9", "--parsable"]
    command = ["exec", "-n1", "--prefix=job/3/", f"--pmix-helper={directory}/rootcast-pmix", "env"]
    launcher = cluster.start_client(0, *command, f"OMPI_MCA_mca_base_param_files={directory}/mca.conf", *query)
    check_condition("async_modex:value:false" in launcher.communicate()[0], "the file enables the asynchronous modex")
    for index, name in enumerate(["pmix_base_async_modex", "opal_pmix_base_async_modex"]):
        status, output = run_job(f"job/2/{index}/", name + "=1")
        check_condition(status == 2 and "direct modex" in output, f"with {name}, the status is {status}: {output}")
exit_with_result("the later programs ran or were refused")
