# WATCH missed a change for a read-only user, and saw one in an old snapshot

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a read-only user's `EXEC` succeeded after its watched key was created and deleted. After `ROOTCAST.READ AT` an older token, `EXEC` aborted without a change.
- **Cause:** only a commit can ask whether an absent key has existed, and its denial counted as "unchanged". Any other version that the connection read counted as a change.
- **Fix:** the gateway sends that commit as its own user. Its last condition is always false, so it is never applied, and the preceding read has checked
  the user's access to each watched key. Reads of snapshots from before `WATCH` are ignored.
- **Rejected:** allowing such commits under a read grant, which changes how the log is applied.
- **Cost:** a read-only user can cause a refused log entry with each `EXEC`.
- **Unchanged:** the deletion of a prefix of an absent watched key aborts `EXEC`, as documented. That is safe, and a retry succeeds.
- **Test:** `TestRedisWatchAbortsOnlyAfterChange` in test/e2e.
