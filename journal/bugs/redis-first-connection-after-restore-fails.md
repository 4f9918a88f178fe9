# New Redis connections failed with WRONGSTORE after a restore

- **Found by:** a model testing restores.
- **Symptom:** on each broker, a user's first connections after a restore got `WRONGSTORE`, although they had sent no token.
- **Cause:** they got the user's cached session, which was dropped only after a command had failed.
- **Fix:** `getUser` asks the broker whether the session's store was replaced, and then starts a new session. Older connections keep theirs, and get the error.
- **Cost:** one local request for each new connection. Concurrent ones share it.
- **Test:** `TestRedisErrorsWithoutMajorityAndAfterForcedRecovery` in test/e2e.
