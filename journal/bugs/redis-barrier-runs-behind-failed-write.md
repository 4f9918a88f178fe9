# A pipelined barrier ran behind a failed write

- **Found by:** a model testing the Redis gateway.
- **Symptom:** in a go-redis pipeline, `SET address` got `TRYAGAIN` during an outage. The `ROOTCAST.BARRIER` behind it released the peers, which read no address.
- **Cause:** only commands on keys checked for an earlier failure of the pipeline.
- **Fix:** `runBarrier` checks the same guard, and replies `TRYAGAIN` without arriving.
- **Cost:** a pipeline of independent barriers also stops at its first failure.
- **Test:** `TestRedisDiscardedCommands/barrier_behind_failure` in test/e2e.
