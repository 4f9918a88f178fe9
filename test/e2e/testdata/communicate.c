/* Checks collective, point-to-point and one-sided communication. argv[1] selects how the job then ends. */
#include <assert.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { ELEMENT_COUNT = 1 << 16, MAX_RANKS = 64 };

static void check_ring(int rank, int size) {
    static int message[ELEMENT_COUNT];
    int previous = (rank + size - 1) % size;
    for (int index = 0; index < ELEMENT_COUNT; index++)
        message[index] = rank + index;
    MPI_Sendrecv_replace(message, ELEMENT_COUNT, MPI_INT, (rank + 1) % size, 0, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; index < ELEMENT_COUNT; index++)
        assert(message[index] == previous + index);
}

static void check_all_to_all(int rank, int size) {
    int sent[MAX_RANKS], received[MAX_RANKS];
    for (int peer = 0; peer < size; peer++)
        sent[peer] = rank * size + peer;
    MPI_Alltoall(sent, 1, MPI_INT, received, 1, MPI_INT, MPI_COMM_WORLD);
    for (int peer = 0; peer < size; peer++)
        assert(received[peer] == peer * size + rank);
}

/* Reads the node's first rank from shared memory. */
static int get_first_rank(int rank) {
    MPI_Comm node;
    MPI_Win window;
    MPI_Aint byte_count;
    int *element, unit;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Win_allocate_shared(sizeof rank, sizeof rank, MPI_INFO_NULL, node, &element, &window);
    *element = rank;
    MPI_Win_fence(0, window);
    MPI_Win_shared_query(window, 0, &byte_count, &unit, &element);
    int first_rank = *element;
    MPI_Win_free(&window);
    return first_rank;
}

int main(int argc, char **argv) {
    const char *mode = argc > 1 ? argv[1] : "finalize";
    int rank, size, signal_number;
    sigset_t signals;
    sigemptyset(&signals);
    if (strcmp(mode, "checkpoint") == 0)
        sigaddset(&signals, SIGTERM);
    sigprocmask(SIG_BLOCK, &signals, NULL);

    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    assert(size <= MAX_RANKS);
    check_ring(rank, size);
    check_all_to_all(rank, size);
    /* Open MPI disconnects with a PMIx fence of the communicator's ranks. */
    MPI_Comm same_parity;
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &same_parity);
    MPI_Comm_disconnect(&same_parity);
    dprintf(STDOUT_FILENO, "rank=%d size=%d first_rank=%d\n", rank, size, get_first_rank(rank));
    MPI_Barrier(MPI_COMM_WORLD);

    if (strcmp(mode, "checkpoint") == 0) {
        sigwait(&signals, &signal_number);
        check_ring(rank, size);
    } else if (strcmp(mode, "finalize") != 0) {
        /* The last rank fails once no other will send to it, so that its failure is the only one. */
        MPI_Reduce(&rank, &(int){0}, 1, MPI_INT, MPI_SUM, size - 1, MPI_COMM_WORLD);
        if (rank != size - 1)
            pause();
        if (strcmp(mode, "abort") == 0)
            MPI_Abort(MPI_COMM_WORLD, 7);
        if (strcmp(mode, "kill") == 0)
            raise(SIGKILL);
        _exit(0);
    }
    MPI_Finalize();
    printf("rank %d finalized\n", rank);
    return 0;
}
