# A broker's stop dropped the reply to an applied write

- **Found by:** a model testing [an earlier fix](redis-stop-answers-only-first-write.md) with ioredis.
- **Symptom:** on a healthy store, SIGTERM to the broker doubled an `INCR` in 33 of 60 restarts, and in 21 with 0.6.0.
- **Cause:** the stop cancelled each commit's context and aborted the socket. The commit was still applied, and the client resent it.
- **Fix:** a stop cancels only the blocking commands at once. Each connection finishes its input for up to 0.5 s, and then only its write in progress.
  If it has written, it stays open until the client has read the replies, because a send that gets `EPIPE` ends ioredis's reading. A first failure still gets no reply.

  | Tasks on one ioredis connection | Restarts of 60 with a doubled `INCR`, 0.7.0 | With the fix |
  |---|---|---|
  | 1 | 33 | 0 |
  | 50 | 44 | 0 |

  During an outage, no write of 800 connections was out of order in 25 restarts.
- **Cost:** a stop takes up to 1 s if a client does not read, and up to 5 s if a write waits in an outage. Each write takes an uncontended mutex.
- **Limit:** a reply that misses these timeouts is [lost](redis-resend-after-lost-reply.md). go-redis and redis-py also resend the answered writes of a pipeline that the stop interrupts.
- **Tests:** `TestRedisStopAnswersWriteInProgress` in test/e2e. `TestStopAnswersInputAndWaitsForClientRead` and `TestInterruptionWaitsForStartedWrite` in internal/gateway/resp.
