# Successful commands added up until go-redis resent their pipeline (open)

- **Found by:** a model testing the Redis gateway.
- **Symptom:** with members that paused for 250 ms at a time, 100 pairs of `INCR` and `PING` left the counter at 135. On a healthy store, 30,000 pairs were started four times.
- **Cause:** each command had its own timeout, and go-redis resends a whole pipeline after 5 s.
- **Attempt:** if `LIB-NAME` starts with `go-redis`, the commands from a pipeline's first write on share one `--resp-timeout` (`pipelineTimer`), and the rest get `TRYAGAIN`.
  Both pipelines ended after 4.1 s, and the counter equalled the number of successful replies. Blocking commands do not count.
  Input that a client sends after it has started to read restarts the timer, because the full-duplex mode of go-redis never ends its pipeline.
- **Its cost:** the gateway cannot see a raised `ReadTimeout`, so such a program needed a higher `--resp-timeout`, or `DisableIdentity`.
  One clock reading for each read from go-redis, and up to two `ioctl` calls for each batch of replies after the first.
- **Rejected:** the same limit for every client. redis-py times each reply, and ioredis and `redis-cli --pipe` do not time a pipeline, so their long pipelines are safe.
- **Not covered:** reads before the socket read that has the first write, and the extra second for every 4 MB of the last command.
- **Undone:** the timer [refused pipelines that had succeeded, and caused resends itself](bug-redis-refusals-fill-reply-queue.md), also in programs that had raised `ReadTimeout` as documented.
  The protocol does not carry the client's timeout, so any limit is wrong for some client.
- **Test:** the case `redis-slow-pipeline-is-resent` in test/known-issues, which is expected to fail.
