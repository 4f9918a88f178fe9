# A retried `job end` deleted the next attempt's keys

- **Found by:** a model testing jobs through a proxy that drops replies.
- **Symptom:** after a lost reply, `job end` or `job start` was applied a second time, and undid what another caller had done in between.
- **Cause:** the client repeated an attempt with an unknown outcome, because the change is idempotent. That holds only if nothing else changes the prefix.
- **Fix:** the client first asks the leader for a recent log index, and sends it with a random ID. From feature level 5 the state machine records the outcome among those of the commits.
  Below that level, or once the record may have been evicted, the command fails with "outcome unknown". `grant`, `revoke`, `quota` and `delete-everything` never repeat such an attempt.
- **Cost:** one more connection for each job command. The commands of release 0.5.0 and earlier still repeat without an ID.
- **Tests:** `TestJobEndWithLostReplyIsAppliedOnce`, `TestIdentifiedChangesApplyAtMostOnce`.
