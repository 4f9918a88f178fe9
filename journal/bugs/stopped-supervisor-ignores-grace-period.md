# `lease run` with a stopped supervisor ignored SIGTERM

- **Found by** a model testing the fixes of `lease run`, as a lead. The program ran on, and the lease was renewed beyond `--grace-period`.
- **Cause.** Only the supervisor acted on signals. `lease run` backed up just the lease's deadline, which each renewal moves.
- **Fix.** `lease run` sends the supervisor SIGCONT with each signal, and kills the tree itself 5 s after the supervisor should have.
- **Cost and limits.** In that last case the status is 2.
- **Test.** `TestLeaseRunTermination/stopped_supervisor` in test/e2e.
