# A signaled launcher exited with 75

- **Found by** a model testing `rootcast exec`. SIGTERM while the store had no majority gave the retryable status.
- **Cause.** The error of the registration hid the signal that had canceled it.
- **Fix.** The signal is reported, with status 2.
- **Cost and limits.** None.
- **Test.** `TestExecSignaledWithoutMajority` in test/e2e.
