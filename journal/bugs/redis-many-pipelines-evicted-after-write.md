# Dozens of large pipelines were closed after their writes

- **Found by:** a model testing the Redis gateway.
- **Symptom:** of 48 concurrent pipelines of one `INCR` and 18 MB of replies, 4 to 9 were closed. redis-py resends such a pipeline.
- **Cause:** the pipelines that waited for their turn filled the pool, and the start of the next one counted as a small command, for which they were
  evicted. The one-minute write timeout also ran during that wait.
- **Fix:** a connection that has committed is not stalled while the gateway itself blocks it. Small reads and commits get the memory that each turn
  frees.
- **Cost:** a small command may wait for the current turn to end: up to 3.9 s beside 150 such pipelines, of which none was closed and 112 had
  `TRYAGAIN` among their replies.
- **Tests:** `TestBlockedPipelineIsEvictedOnlyWithoutCommit` in internal/gateway/resp.
