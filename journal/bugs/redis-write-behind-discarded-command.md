# A Redis write behind a discarded command was applied

- **Found by:** a model testing the Redis gateway. e7c1c60 caused it, and no release has it.
- **Symptom:** under memory contention a client sent `SET data <5 MB>` and `SET ready 1` in two calls, and then read `TRYAGAIN` and `OK`.
- **Cause:** the gateway refuses a discarded command when its last byte arrives, which is when the client sends the next one.
  If the client read the refusal before the gateway read that command, the socket's queues were empty, and `updateGuard` saw a new pipeline.
- **Fix:** all input within an eighth of `--resp-timeout` (0.5 s) of the refusal counts as the same pipeline.
- **Failed attempt:** closing the connection after the refusal, if the pipeline had not committed. A model testing that found that ioredis then resends only the unanswered commands, so `ready` was set.
- **Cost:** other commands on that connection get `TRYAGAIN` for 0.5 s, reads included, and each further discard starts that time again. On a go-redis pool that
  large writers shared under contention, 256 of 772 unrelated `INCR`s failed after all retries, against 0 of 1,317 before (one run).
- **Limit:** the race remains if the client or the gateway pauses for over 0.5 s between the two commands. A [rule without a timer](redis-write-after-pause-passes-refusal.md) has replaced this fix.
- **Tests:** `TestBarrierCountsAsCommit` and `TestDiscardedCommandArmsGuardUntilReplyIsRead` in internal/gateway/resp.
