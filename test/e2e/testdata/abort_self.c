/* Every rank aborts a communicator of one rank, with a code that is 0 modulo 256. */
#include <mpi.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    return MPI_Abort(MPI_COMM_SELF, 256);
}
