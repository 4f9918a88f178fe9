/* An MPI program that knows nothing about Rootcast. See docs/mpi.md. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, size, node_size, rank_sum;
    MPI_Comm node;

    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_size(node, &node_size);
    MPI_Allreduce(&rank, &rank_sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("rank=%d size=%d node_size=%d sum=%d\n", rank, size, node_size, rank_sum);
    MPI_Comm_free(&node);
    MPI_Finalize();
    return 0;
}
