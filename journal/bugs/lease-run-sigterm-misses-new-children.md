# SIGTERM to `lease run` missed processes that started during its scan

- **Found by** a model testing `lease run`. With a new child every 5 ms, an orphan kept the lease for the whole grace period in 30 of 30 runs.
- **Cause.** SIGTERM went to the IDs of one scan. The program shares the group of its caller, so no group signal covered the rest.
- **Fix.** Later scans signal each process that was created before a SIGTERM handler could run. Signalling every new process would not do: it would also end the steps that a handler starts. Nor would [SIGSTOP](lease-run-stop-hangs-up-process-group.md).
- **Cost and limits.** If the tree has a handler, a process that is created during the `kill` calls can still get only SIGKILL.
- **Test.** `TestLeaseRunTermination/new_children` in test/e2e.
