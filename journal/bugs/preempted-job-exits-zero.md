# A preempted job exited with 0

- **Found by** a model testing `rootcast exec`. With SIGTERM during a broker restart, the other launcher exited with 0 in 32 of 72 jobs.
- **Cause.** The commit and the watch of `pmi/abort` were not ordered with the last barriers.
- **Fix.** A preempted launcher commits the key before `pmi/done`, and every launcher reads it after that barrier.
- **Cost and limits.** One read for each launcher.
- **Test.** `TestExecOutcomeAcrossBrokerRestart` in test/e2e.
