"""If a preemption's SIGTERM ends an MPI program, the next one must run (MPICH 5) or be refused at once (Open MPI).

The rank's script must keep the rest of the grace period.
With --control, the first program catches SIGTERM and finalizes. Needs libpmix-dev, make, $ROOTCAST_SOURCE, MPICH 5
in $ROOTCAST_MPICH5_PREFIX, and Open MPI in $ROOTCAST_OPENMPI_PREFIX.
"""

import os
import subprocess
import sys

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
RANK_SCRIPT = f'trap : TERM; "$0" {"catch" if IS_CONTROL else "default"}; "$0" save; echo "status $?"'
PROGRAM_SOURCE = r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t is_signaled;

static void record_signal(int number) { is_signaled = 1; }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (strcmp(argv[1], "catch") == 0) signal(SIGTERM, record_signal);
    MPI_Barrier(MPI_COMM_WORLD);
    dprintf(1, "%s\n", argv[1]);
    while (strcmp(argv[1], "save") != 0 && !is_signaled) usleep(1000);
    return MPI_Finalize();
}
"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    build_directory, helper_source = cluster.scratch_directory, os.environ["ROOTCAST_SOURCE"] + "/cmd/rootcast-pmix"
    subprocess.run(["make", "-s", "-C", helper_source, "BUILD_DIRECTORY=" + build_directory], check=True)
    for library in ("mpich5", "openmpi"):
        default_prefix = os.path.expanduser("~/.cache/rootcast/" + library)
        prefix = os.environ.get(f"ROOTCAST_{library.upper()}_PREFIX", default_prefix)
        program = f"{build_directory}/{library}"
        compiler_flags = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi"]
        subprocess.run(["cc", "-xc", "-", "-o", program, *compiler_flags], input=PROGRAM_SOURCE, text=True, check=True)
        flags = ["-n2", "--grace-period=10s", f"--pmix-helper={build_directory}/rootcast-pmix"]
        launcher = cluster.start_client(0, "exec", *flags, "--", "sh", "-c", RANK_SCRIPT, program)
        for _ in range(2):
            launcher.stdout.readline()
        launcher.terminate()
        output = "".join(launcher.communicate(timeout=60))
        lines = output.splitlines()
        if library == "mpich5" or IS_CONTROL:
            is_expected = lines.count("save") == lines.count("status 0") == 2
        else:
            is_expected = lines.count("status 137") == 2 and "without finalizing PMIx" in output
        check_condition(is_expected, f"with {library}, the next program neither ran nor was refused: {output!r}")
exit_with_result("the next program ran or was refused in the grace period")
