# A job command failed for good just after a restore

- **Found by:** a model testing restores.
- **Symptom:** Just after the restore of a backup of 0.3.0, `job end` exited with "upgrade every member first", although all were upgraded.
- **Cause:** The leader raises the feature level up to 1 s after its election, and the state machine's refusal is final.
- **Fix:** The leader refuses the command itself, with a retryable error unless a member reports a release without jobs.
- **Cost:** If the only such member is down, the command retries until its timeout.
- **Test:** `TestJobCommandIsRetryableWhileTheLevelMayRise`.
