# Steady pipelines got their replies 8 s late after an outage

- **Found by:** a model testing the Redis gateway. 6945157 caused it, 036c0bd bounded it, and 0.6.0 does not have it.
- **Symptom:** ioredis sent an unawaited pipeline of 150 commands every 0.2 s. After an outage of 4.3 s, replies took 8.3 s, against 4.3 s in 0.6.0, and reads got `TRYAGAIN` for 4 s more.
- **Cause:** `estimateTimeout` starts after the failed command's own timeout. Each new pipeline renews the hold, so it shares the expired `pipelineDeadline`.
- **Fix:** one held line keeps the guard armed, so input past `pipelineDeadline` releases the earlier replies (`releaseOverdueReplies`). It also starts a read at Latest in the background,
  whose success clears that deadline (`probeStore`). In the case, the slowest reply takes 4.5 s, and the reads succeed.
- **Cost:** one such read at a time for each affected connection. Writes [stay refused](redis-steady-pipelines-stay-refused.md) for up to 4 s, and tasks that retry the released refusals can use all of that time.
- **Rejected:** the gateway [cannot tell](redis-long-pipeline-tail-passes-failure.md#what-the-protocol-cannot-show) this input from the rest of the failed pipeline. These changes were rejected by reasoning, without a trial:
  - No hold after any timeout, or counting `estimateTimeout` from the command's start. Either [applies queued writes](redis-small-writes-pass-failure.md) behind a command that an outage failed, which is worse than a late refusal.
  - A new timeout for the reads. It leaves the replies as late, and adds 4 s if the outage continues.
- **Test:** `TestRenewedHoldReleasesOverdueReplies` in internal/gateway/resp.
