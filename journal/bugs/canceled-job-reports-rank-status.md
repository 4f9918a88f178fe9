# A launcher of a canceled job reported its rank's status

- **Found by** a model testing `rootcast exec`. With one broker paused during the deletion of the prefix, the statuses were 2 and 7.
- **Cause.** The late launcher committed `pmi/abort` after the first one had deleted it again.
- **Fix.** The commit also requires the launcher's own node key. If that is gone and no failure is stored, the status is 2.
- **Cost and limits.** A launcher that was cut off until its job had ended reports 2, whatever the others reported.
- **Test.** `TestExecRankFailsAfterCancellation` in test/e2e.
