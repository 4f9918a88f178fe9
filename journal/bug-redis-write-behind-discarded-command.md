# A Redis write behind a discarded command was applied

- **Found by:** a model testing the Redis gateway. e7c1c60 caused it, and no release has it.
- **Symptom:** under memory contention a client sent `SET data <5 MB>` and `SET ready 1` in two calls, and then read `TRYAGAIN` and `OK`.
- **Cause:** the gateway refuses a discarded command when its last byte arrives, which is when the client sends the next one.
  If the client read the refusal before the gateway read that command, the socket's queues were empty, and `updateGuard` saw a new pipeline.
- **Fix:** if the pipeline has not committed or entered a barrier, the connection closes after the refusal, so nothing behind it runs and a resend repeats no commit.
  Otherwise it stays open, and all input within an eighth of `--resp-timeout` (0.5 s) counts as the same pipeline.
- **Cost:** the client must reconnect, as in 0.5.0. After a commit, a retry within 0.5 s gets `TRYAGAIN`.
- **Limit:** after a commit, the race remains if the client or the gateway pauses for over 0.5 s between the two commands. The protocol does not mark the end of a pipeline.
- **Tests:** `TestBarrierCountsAsCommit` and `TestWriteBehindDiscardedCommandIsRefusedAfterReplyIsRead` in internal/gateway/resp.
