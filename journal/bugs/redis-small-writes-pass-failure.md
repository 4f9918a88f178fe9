# Hundreds of separate writes passed a failure

- **Found by:** a model testing the Redis gateway.
- **Symptom:** ioredis issued a barrier and 1,000 `SET`s without `await`. The barrier was aborted, about 278 writes were refused, and the rest were applied.
- **Cause:** the kernel charges an overhead for each `write`, so 278 small ones, under 20 KiB, fill the socket. The gateway recognized a full socket only from 128 KiB on,
  only for a client with a `LIB-NAME`, and only if the failure was in an earlier read, because it waited before it ran the commands.
- **Fix:** the gateway runs the commands and holds their replies (`heldReplies`). `backlog` adds 1 KiB for each command since the socket was empty. From 128 KiB on, a failed pipeline's
  client gets one line, whose read shows that its event loop runs. The rest follows once it has then sent nothing for 250 ms, or only a short backlog.
  With ioredis and 300 to 20,000 commands, 0 of 64 runs applied a write, against 47 of 64. No retry was refused.
- **Cost:** a failed pipeline of 128 commands or more ends 250 ms later, unless its client is named go-redis. With `DisableIdentity` it waits too, within the documented margin of its timeout.
  Up to 1 MiB of replies take the gateway's memory meanwhile. Without memory, or after an eviction, only the last line is held.
- **Failed attempt:** always holding only the last line. Tasks that share a connection retried the other refusals at once, and so kept the pipeline open. Holding the refusals ends their input.

  | Tasks on one ioredis connection | Backoff | 0.6.0 | Last line held | Refusals held |
  |---|---|---|---|---|
  | 5,000 | 10 ms | 0.2 s | over 8 s | 0.3 to 0.4 s |
  | 1,000 | 1 ms | 0.1 s | 0.9 to 3.3 s | 0.1 s |
  | 500 | none | 0.1 s | over 8 s | 0.1 s |
  | 1,000 | none | 2.3 s | over 8 s | over 8 s |
  | 5,000 | none | 0.1 s | over 8 s | over 8 s |

  The table has the time until every task had written, in one to three runs. The last two rows are a cost: docs/redis.md requires a backoff.
- **Limit:** a [client that pauses for longer](redis-long-pipeline-tail-passes-failure.md#what-the-protocol-cannot-show).
- **Tests:** `TestRestOfPipelineBehindFullSocketIsRefused`, which fills a socket of the running kernel with each size of write, `TestRefusalsAreHeldUntilReleaseOrEviction`
  and `TestSteadyTrafficEndsFailedPipeline` in internal/gateway/resp.
