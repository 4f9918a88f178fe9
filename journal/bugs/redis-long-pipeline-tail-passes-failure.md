# The rest of a long Redis pipeline was applied behind a failure

- **Found by:** a model testing the Redis gateway.
- **Symptom:** behind an aborted barrier, thousands of `SET`s of one ioredis `pipeline.exec()`, or of `redis-cli --pipe`, were refused, and the rest were applied.
- **Cause:** these clients read while they send. If a socket write ends at the end of a command, and the client reads every reply before its next write, the rest looks like a retry.
- **First fix, in 0.6.0:** if a failed pipeline had 128 KiB in the socket, the gateway delayed its last replies. That covered ioredis, but `redis-cli --pipe` also reads when the socket is not full.
- **Fix:** `backlog` counts the bytes since the client was last seen to have read all output, however often the socket was empty. From 128 KiB on, the gateway
  [holds the replies](redis-small-writes-pass-failure.md) until the client has read and then sent nothing for 250 ms. The case, which failed in its first trial, passed 40 of 40.
- **Cost:** such a pipeline ends 250 ms later. Steady traffic of long pipelines on one connection [prolongs the refusals](redis-steady-pipelines-stay-refused.md).
- **Rejected:** waiting in every failed pipeline, which never disarms a shared connection with steady traffic. Refusing the input that follows a full socket, which would refuse each retry of a large pipeline forever.
- **Tests:** `TestPipelineWithPeriodicReadsStaysRefused` and `TestWaitForBlockedSenderFitsClientTimeout` in internal/gateway/resp.

## What the protocol cannot show

Program A sends the commands P, of which the first fails. It reads all their replies, and then sends the write W as its retry. The gateway must deliver those replies
after some finite silence T, because A sends nothing before it has them, and must accept W.

Program B has queued P and W as one pipeline. It reads whatever arrives, and its sender stalls after P for longer than T. Both make the calls `write(P)`, `read` until the last reply, and `write(W)`,
at the same times, but B's W should be refused. So every gateway has such a T. Here it is 250 ms, or 4 s in all, and docs/redis.md says so. W reached the socket only after the client had read the failure.
