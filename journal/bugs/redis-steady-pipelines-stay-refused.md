# One failure made the gateway refuse steady pipelines forever

- **Found by:** a model testing the Redis gateway. 6945157 caused it, and no release has it.
- **Symptom:** an ioredis program computed for 50 ms between unawaited pipelines of 200 `SET`s. After one timeout, every write was refused.
- **Cause:** the limit of 4 s summed only the gaps from a read to the next send. An event loop has none.
- **Fix:** the estimate of `backlog` expires 4 s after the client has first read a line of the held replies. Only the rule of 0.6.0 then remains: a named client that had 128 KiB in the socket (`wasSocketFull`).
  So one pipeline of 300,000 `SET`s that takes 14 s still has none applied.
- **Cost:** that program's writes are refused for 4.2 s, with replies up to 2.9 s late, where 0.6.0 refused one pipeline. 20,000 tasks with a backoff of 100 ms take 4.9 s, against 0.3 s (one run each).
  The gateway cannot tell their input from the rest of the failed pipeline.
- **Rejected:** counting from the failure. A program that computes for 4 s before its first read would have its queued writes applied.
- **Still open:** steady pipelines of 128 KiB or more [stay refused](redis-large-pipelines-stay-refused.md), as in 0.6.0. A bound would apply the rest of one long pipeline.
- **Test:** `TestOnlyFullSocketProlongsFailurePastEstimateTimeout` in internal/gateway/resp.
