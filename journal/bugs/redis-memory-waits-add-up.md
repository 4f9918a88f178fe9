# Waits for memory added up until go-redis resent a write

- **Found by:** a model testing the Redis gateway.
- **Symptom:** beside clients that stalled in a large `SET`, a pipeline of one `INCR` and five `GET`s of 5 MB passed 5 s. The client resent it, and the counter ended at 2.
- **Cause:** each command waited 2 s for the eviction of another stalled client, within its own timeout. go-redis times the whole pipeline.
- **Fix:** the gateway sums a pipeline's waits for memory (`waitBudget`). Once the pipeline has committed, a command that would take the sum past `--resp-timeout` gets `TRYAGAIN`.
  The sum restarts after two timeouts, because a client that always has a command outstanding never starts a new pipeline.
- **Cost:** under contention for memory, a pipeline that writes gets `TRYAGAIN` earlier, even if its client has no timeout.
- **Not covered:** the times of the reads and commits themselves still add up. So does the wait to queue a reply while the client is still sending, which cannot be refused.
- **Test:** `TestPipelineWithCommitSharesOneTimeoutForMemory` in internal/gateway/resp.
