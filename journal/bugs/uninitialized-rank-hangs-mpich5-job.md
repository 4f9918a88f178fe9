# An MPICH 5 job hung if a rank exited before `MPI_Init`

- **Found by** a model testing `rootcast exec`. On one node, the other ranks waited without limit.
- **Cause.** MPICH 5 waits in shared memory there, and not in a PMI barrier.
- **Fix.** Once a rank has sent the requests of MPICH 5, an exit without `init` fails the job, and so does a rank that has not sent `init` within `--timeout`. Other programs may still use PMI on only some ranks.
- **Cost and limits.** On a single node, MPICH 5 ranks must now reach `MPI_Init` within `--timeout` of each other, as on several nodes.
- **Test.** `TestExecWithMPILibraries/missing_init` in test/e2e.
