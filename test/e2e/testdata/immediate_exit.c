/* Every rank skips the atexit handlers. With an argument, rank 1 also skips MPI_Finalize, and the others wait outside PMI. */
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;

    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (argc == 1)
        MPI_Finalize();
    else if (rank != 1)
        pause();
    _exit(0);
}
