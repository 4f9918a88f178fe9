# A broker restart lost a rank's status

- **Found by** a model testing `rootcast exec`. A launcher whose broker was down for 5 s exited with 2 in place of 7.
- **Cause.** `pmi/abort` was deleted after 3 s, and its commit had only 15 s.
- **Fix.** Each launcher deletes its node key once it knows the failure, and the author keeps `pmi/abort` until none is left. This replaces the barrier `pmi/aborted`. `--timeout` bounds it.
- **Cost and limits.** The author waits up to `--ttl` for a dead launcher, and any launcher of a failed job up to `--timeout` for the store.
- **Test.** `TestExecOutcomeAcrossBrokerRestart` in test/e2e.
