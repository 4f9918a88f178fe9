# A resend after a lost reply is applied again (open)

- **Found by:** a model fixing the [resend of slow pipelines](bug-redis-slow-pipeline-is-resent.md), of which this is the remainder.
- **Symptom:** go-redis with a `ReadTimeout` of 0.5 s applied the first `INCR` of a long pipeline four times. A broker's restart also loses replies.
- **Cause:** a Redis command has no identifier.
- **Why no gateway can recognize it:** program A sends `INCR k`, loses the reply, and its library reconnects and resends. Program B has retries turned off, loses the same reply,
  and then counts its next event with `INCR k`. Both make the calls `write`, `close`, `connect` and `write`, with the same bytes at the same times. The right totals are 1 and 2.
- **Rejected:** refusing the repetition after every hangup with unread replies, as after a slow pipeline. Each cancelled call would then make its process's next writes of that key fail.
  A restarted broker does not know which replies were lost, and would have to refuse every client's first write.
- **Test:** the case `redis-resend-after-lost-reply` in test/known-issues, which is expected to fail.
