"""If a preemption ends an MPICH 5 program that waits in MPI_Init for a peer, the script's next program must run.

With --control, both ranks are in the serial step at the preemption. Needs MPICH 5 in $ROOTCAST_MPICH5_PREFIX.
"""

import os
import subprocess
import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

SERIAL_STEP = "sleep 60" if "--control" in sys.argv else '{ [ "$PMI_RANK" != 0 ] || sleep 60; }'
RANK_SCRIPT = f'trap : TERM; "$0" prepare && {SERIAL_STEP} && "$0" solve; "$0" save'
PROGRAM_SOURCE = r"""
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    puts(argv[1]);
    return 0;
}
"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    prefix = os.environ.get("ROOTCAST_MPICH5_PREFIX", os.path.expanduser("~/.cache/rootcast/mpich5"))
    program = f"{cluster.scratch_directory}/program"
    compiler_flags = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi"]
    subprocess.run(["cc", "-xc", "-", "-o", program, *compiler_flags], input=PROGRAM_SOURCE, text=True, check=True)
    command = ["env", "MPIR_CVAR_CH4_NETMOD=ofi", "sh", "-c", RANK_SCRIPT, program]
    launcher = cluster.start_client(0, "exec", "-n2", "--grace-period=10s", "--pmix-helper=", "--", *command)
    for _ in range(2):
        launcher.stdout.readline()
    time.sleep(3)  # Rank 1 sends the init request of "solve".
    launcher.terminate()
    saved_count = launcher.communicate(timeout=60)[0].count("save")
    check_condition(saved_count == 2, f"{saved_count} of 2 ranks completed the program after the preemption")
exit_with_result("the next program ran in the grace period")
