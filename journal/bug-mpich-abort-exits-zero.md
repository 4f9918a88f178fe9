# `MPI_Abort` under MPICH exited with 0

- **Found by** a model testing `rootcast exec`. An abort with code 256 on a communicator of one rank gave status 0.
- **Cause.** MPICH then exits without PMI's `abort`, and an exit after a barrier without puts was accepted.
- **Fix.** Only a rank with the requests of MPICH 5 may omit `finalize`, so MPICH 4 now gives 2. MPICH 5 is still open: with OFI, `_exit(0)` after `MPI_Finalize`, which must succeed, sends no request either.
- **Cost and limits.** Another PMI client that omits `finalize` after a barrier without puts now fails.
- **Test.** `TestExecOutcome/exit_after_a_barrier` in test/e2e.
