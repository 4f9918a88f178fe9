# A suspended `lease run` let its program outlive the lease

- **Found by** a model testing `lease run`. After Ctrl-Z, work in another process group still wrote 10 s after a second holder had the lock.
- **Cause.** Only the first process knew the lease's deadline, and the supervisor stopped with it.
- **Fix.** The supervisor has its own session, and gets the deadline after each renewal as a reading of `CLOCK_MONOTONIC`. Both processes enforce it. The supervisor reports an expiry back, so a renewal that arrives too late cannot make a terminated program look successful. A new process group would not do: its link to the program would make an orphaned group of the caller non-orphaned, and the kernel could later send that group SIGHUP.
- **Cost and limits.** A suspension longer than `--ttl` ends the program. If both processes are stopped by their IDs, nothing enforces the deadline.
- **Test.** `TestLeaseRunEndsBeforeItsLease/group_stopped` in test/e2e.
