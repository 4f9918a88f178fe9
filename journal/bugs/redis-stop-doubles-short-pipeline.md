# A broker's stop applied a pipeline's write and dropped the later replies

- **Found by:** a model testing [the fix that made a stop wait for writes](redis-stop-drops-reply-of-applied-write.md), which caused it.
- **Symptom:** go-redis sent `INCR` and `GET` during an outage, and the broker got SIGTERM. The store recovered 1 s later. The `GET` got no reply, so go-redis resent both, and the `INCR` was applied twice. On a healthy store, `ROOTCAST.WAITKEY` of an existing key behind an `INCR` had the same effect, also in 0.7.0.
- **Cause:** a stop gave the write in progress 4.5 s, but the rest of its pipeline only the first 0.5 s. It cancelled every `WAITKEY` at once.
- **Fix:** a connection has 5 s to finish its input. That is go-redis's read timeout, after which it resends even without a stop. A `WAITKEY` behind a write of its pipeline has that time too. A second 0.5 s after the write was rejected: it adds a state, and fails if the command that waits is a read behind an applied write.
- **Cost:** a stop takes 5.5 s in place of 1 s if a client does not read, and up to 5 s if it leaves a command incomplete, keeps its socket full, reads during an outage, or waits for an absent key behind a write. The bound is 9.5 s in place of 5 s.
- **Limit:** a barrier or a first failure still ends the replies, which belongs to [the open bug about lost replies](redis-resend-after-lost-reply.md).
- **Tests:** `TestStopFinishesPipelineBehindSlowWrite`, and `TestRedisStopAnswersWriteInProgress`, whose pipeline now continues with a `WAITKEY` and a write.
