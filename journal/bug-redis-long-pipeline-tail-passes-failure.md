# The rest of a long Redis pipeline was applied behind a failure

- **Found by:** a model testing the Redis gateway.
- **Symptom:** behind an aborted barrier, thousands of `SET`s of one ioredis `pipeline.exec()`, or of `redis-cli --pipe`, were refused, and the rest were applied.
- **Cause:** these clients read while they send. If a socket write ends at the end of a command, and the client reads every reply before its next write, the rest looks like a retry.
- **Fix, for ioredis:** it stops sending only when the socket is full. If a failed pipeline had 128 KiB in the socket, the gateway holds its last replies until more input arrives,
  or 250 ms after the client has read the earlier ones, for at most 4 s (`waitForBlockedSender`). With commands of 64 bytes, 0 of 25 pipelines applied a write, against 25 of 25. No retry was refused.
- **Cost:** such a pipeline ends 250 ms later, except with go-redis and [clients that send no name](bug-redis-refusals-fill-reply-queue.md). The fix fails if the client pauses for longer than those times.
- **Still open:** `redis-cli --pipe` still showed the bug, in the sixth trial. Probably it also stops sending before the socket is full. A client that sends some commands, reads all their replies and
  sends more makes the same system calls as one that retries, so no gateway is right for both.
- **Rejected:** holding the replies of every failed pipeline, which never disarms a shared connection with steady traffic. Refusing the input that follows a full socket, which would refuse each retry of a large pipeline forever.
- **Test:** `TestRestOfPipelineBehindFullSocketIsRefused` in internal/gateway/resp.
