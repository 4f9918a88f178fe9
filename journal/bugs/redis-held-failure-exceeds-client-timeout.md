# The held failure of a large write made redis-py resend it

- **Found by:** a model testing the Redis gateway. 6945157 caused it, and no release has it.
- **Symptom:** during an outage, an `APPEND` of 2.5 MB before a `GET` got no reply within 5 s. redis-py resent it, and 2 of 6 values were doubled.
- **Cause:** the command's own bytes counted as a full socket, so its failure was held. Its extra second for every 4 MB had already used the margin of the client's timeout.
- **Fix:** the estimate of `backlog` does not apply to a pipeline that has a large command and has timed out. Only the rule of 0.6.0 does (`wasSocketFull`).
- **Cost:** as in 0.6.0, the rest of such a pipeline can [pass its failure](redis-paused-sender-passes-failure.md).
- **Tests:** `TestTimeoutOfLargeCommandIsNotHeld` in internal/gateway/resp. `TestCommandWithoutMemoryIsDiscardedWithinTimeout` again uses a client without a name.
