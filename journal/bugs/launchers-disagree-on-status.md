# Launchers disagreed on the status

- **Found by** a model testing `rootcast exec`. When one rank's death made its peers fail, each launcher reported its own rank.
- **Cause.** The failed condition on `pmi/abort` was ignored.
- **Fix.** A launcher whose commit loses reads and applies the stored failure.
- **Cost and limits.** The first commit wins, which can be that of a secondary failure.
- **Test.** `TestExecOutcome/simultaneous_failures` in test/e2e.
