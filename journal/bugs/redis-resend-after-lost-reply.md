# A resend after a lost reply is applied again (a limit)

- **Found by:** a model fixing the [resend of slow pipelines](redis-slow-pipeline-is-resent.md), of which this is the remainder.
- **Symptom:** go-redis with a `ReadTimeout` of 0.5 s applied the first `INCR` of a long pipeline four times. A broker's restart also loses replies.
- **Cause:** a Redis command has no identifier.
- **Why no gateway can recognize it:** program A sends `INCR k`, loses the reply, and its library reconnects and resends. Program B has retries turned off, loses the same reply,
  and then counts its next event with `INCR k`. Both make the calls `write`, `close`, `connect` and `write`, with the same bytes at the same times. The right totals are 1 and 2.
- **Rejected:** refusing the repetition after every hangup with unread replies, as after a slow pipeline. Each cancelled call would then make its process's next writes of that key fail.
  A restarted broker does not know which replies were lost, and would have to refuse every client's first write.
- **Redis does the same.** Measured with Redis 8.8.0 on a Unix socket, and go-redis 9.24.1:
  - With default options, one `INCR` across a SIGSTOP of the server for 6 s returned 2 and left the key at 2, in 3 of 3 runs. The gateway leaves it at 1, because it starts no write for a client that has hung up.
  - With a `ReadTimeout` of 0.5 s, a pipeline of 2,000,000 pairs of `INCR` and `PING` applied its first `INCR` four times. 500,000 pairs ended in time. The gateway commits each pair, so 50,000 exceed that timeout.
- **Decision:** it is a stated limit, in [docs/redis.md](../../docs/redis.md#errors-and-retries).
