# An MPICH job hung or exited with 0 if a script started a program after a crash

- **Found by** a model testing `rootcast exec` with `first; second`, where one rank of `first` crashed or called `MPI_Abort` on a duplicate communicator.
- **Cause.** A second `init` overwrote the state from which the launcher judges a rank's exit.
- **Fix.** `init` judges the previous program as an exit would. An end that is ambiguous needs the node's shared memory file as evidence, but the next program creates a file of the same name. So after an MPICH 5 program, the response to `init` waits until all of the node's ranks have ended that program. The job fails if the file then remains, or if an ambiguous rank waits for `--finalize-timeout`. A preempted job is exempt.
- **Rejected.**
  - Failing at every second `init`: `_exit(0)` after `MPI_Finalize` must succeed.
  - A timeout alone: after an abort, all ranks can reach the next program in time.
- **Cost and limits.** `program || program` now fails with 2 after a crash even where the retry could succeed, as with one rank. So does a script whose own PMI client omits `finalize` before the next `init`. With OFI and `_exit(0)`, `--finalize-timeout` applies to each program, not only the last.
- **Test.** `TestExecWithMPILibraries/repeated_init` and `/MPICH_5_sequence` in test/e2e.
