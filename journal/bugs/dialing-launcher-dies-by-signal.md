# A launcher that was signaled while it dialed did not exit with 2

- **Found by** a model testing `exec`, as a lead. The status was that of the signal, and there was no message.
- **Cause.** Signals were caught only once the launcher was connected.
- **Fix.** They are caught before the dial, and cancel it.
- **Cost and limits.** Such a launcher cannot tell the other nodes, which fail after `--timeout`.
- **Test.** `TestExecSignals/while_dialing` in test/e2e.
