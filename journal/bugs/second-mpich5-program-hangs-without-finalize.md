# A job hung after an early exit in a rank's second MPICH 5 program

- **Found by** a model testing `rootcast exec`. On one node, a rank returned before `MPI_Finalize`, and its peers polled without limit.
- **Cause.** The node's flag for a barrier without puts was still set from the first program's `MPI_Finalize`.
- **Fix.** Each rank has its own flag, which `init` clears. The launcher also counts the `init` requests, so a rank that skips a later program fails the job.
- **Cost and limits.** None.
- **Test.** `TestExecWithMPILibraries/second_program` in test/e2e.
