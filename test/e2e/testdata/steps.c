/* One step of a script, named by argv[1]. The steps "solve" and "idle" run until a signal ends them, and "idle" sends nothing. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int size;

    dprintf(STDOUT_FILENO, "starting %s\n", argv[1]);
    MPI_Init(&argc, &argv);
    while (strcmp(argv[1], "idle") == 0)
        pause();
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Barrier(MPI_COMM_WORLD);
    dprintf(STDOUT_FILENO, "running %s with size %d\n", argv[1], size);
    while (strcmp(argv[1], "solve") == 0)
        pause();
    return MPI_Finalize();
}
