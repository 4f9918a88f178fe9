# An outage failed an MPICH 5 job that had finalized

- **Found by** a model testing `rootcast exec`. With OFI, all ranks called `MPI_Finalize` and `_exit(0)` while the member was paused. The job exited with 2.
- **Cause.** `--finalize-timeout` raced with a barrier in the store, so it measured the outage.
- **Fix.** Each launcher judges only its own ranks. One whose ranks have all exited writes the overdue exit to `pmi/reserve`, and a launcher that still has ranks then fails the job. Restarting the timer when the store answers would miss an outage of another node's broker.
- **Cost and limits.** One more watch for each launcher of an MPICH 5 job on several nodes. If the running ranks are under a launcher of an earlier release, the job fails `--timeout` later.
- **Test.** `TestExecFinalizeTimeoutJudgesOnlyRanks` in test/e2e.
