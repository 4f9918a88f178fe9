# A launcher ignored SIGINT after a failure without a broker

- **Found by** a model reading the handling of signals in `exec`.
- **Cause.** The signal handler ended with the node's processes, while the launcher still waited up to `--timeout` to publish the failure.
- **Fix.** The handler lasts until the cleanup ends.
- **Cost and limits.** The launcher still tries for 15 s to publish, and for 15 s to revoke its lease.
- **Test.** `TestExecInterruptedAfterFailureWithoutBroker` in test/e2e.
