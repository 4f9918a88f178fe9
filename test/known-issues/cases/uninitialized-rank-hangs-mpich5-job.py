"""A job must end if one rank exits with status 0 before MPI_Init while the others wait for it there.

The job has one node and uses MPICH 5 from $ROOTCAST_MPICH5_PREFIX. With --control no rank exits early. Needs
$ROOTCAST_SOURCE.
"""

import os
import signal
import subprocess
import sys

from lib.scenario import Cluster, check_condition, exit_with_result, wait_for_exit

IS_CONTROL = "--control" in sys.argv
MPI_PREFIX = os.environ.get("ROOTCAST_MPICH5_PREFIX", os.path.expanduser("~/.cache/rootcast/mpich5"))
RANK_SCRIPT = ("" if IS_CONTROL else '[ "$PMI_RANK" = 1 ] && exit 0; ') + 'exec "$0"'
WAIT_SECONDS = 20

with Cluster("--members", "1", "--brokers", "1") as cluster:
    program = cluster.scratch.name + "/allreduce"
    subprocess.run(
        [
            "cc",
            "-o",
            program,
            os.environ["ROOTCAST_SOURCE"] + "/examples/mpi/allreduce.c",
            f"-I{MPI_PREFIX}/include",
            f"-L{MPI_PREFIX}/lib",
            f"-Wl,-rpath,{MPI_PREFIX}/lib",
            "-lmpi",
        ],
        check=True,
    )
    launcher = cluster.start_client(
        0,
        "exec",
        "-n",
        "2",
        "--timeout",
        "3s",
        "--finalize-timeout",
        "3s",
        "--pmix-helper=",
        "--",
        "sh",
        "-c",
        RANK_SCRIPT,
        program,
    )
    status = wait_for_exit(launcher, WAIT_SECONDS)
    if not check_condition(
        status is not None,
        f"the launcher still runs {WAIT_SECONDS} s after rank 1 exited, with --timeout 3s "
        "and --finalize-timeout 3s; expected exit status 2",
    ):
        launcher.send_signal(signal.SIGINT)
        launcher.wait()
exit_with_result(f"the launcher exited with status {status}")
