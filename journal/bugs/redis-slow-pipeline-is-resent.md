# Successful commands added up until go-redis resent their pipeline

- **Found by:** a model testing the Redis gateway.
- **Symptom:** with members that paused for 250 ms at a time, 100 pairs of `INCR` and `PING` left the counter at 135. On a healthy store, 30,000 pairs were started four times.
- **Cause:** each command had its own timeout, and go-redis resends a whole pipeline after 5 s. `PING` ends a group, so each pair takes a commit:
  5,000 pairs took 8 s on a loaded machine, and 5,000 `INCR`s alone 26 ms. Merging across `PING` would only raise the length that fails.
- **Failed attempt:** if `LIB-NAME` starts with `go-redis`, the commands from a pipeline's first write on share one `--resp-timeout` (`pipelineTimer`), and the rest get `TRYAGAIN`.
  Both pipelines ended after 4.1 s, and the counter equalled the number of successful replies. Blocking commands do not count.
  Input that a client sends after it has started to read restarts the timer, because the full-duplex mode of go-redis never ends its pipeline.
- **Its cost:** the gateway cannot see a raised `ReadTimeout`, so such a program needed a higher `--resp-timeout`, or `DisableIdentity`.
  One clock reading for each read from go-redis, and up to two `ioctl` calls for each batch of replies after the first.
- **Rejected:** the same limit for every client. redis-py times each reply, and ioredis and `redis-cli --pipe` do not time a pipeline, so their long pipelines are safe.
- **Not covered:** reads before the socket read that has the first write, and the extra second for every 4 MB of the last command.
- **Undone:** the timer [refused pipelines that had succeeded, and caused resends itself](redis-refusals-fill-reply-queue.md), also in programs that had raised `ReadTimeout` as documented.
  The protocol does not carry the client's timeout, so any limit is wrong for some client.

## Fix

The gateway cannot know the client's timeout, but it sees the result: a hangup with replies unread (`ECONNRESET`), unwritable, or still to come.
If it had worked on that pipeline for 2 s and started a commit, it keeps a hash of the client's process ID and first write for 11 s (`pipelineTrace`).
A pipeline of that process that starts its writes with the same one gets `OUTCOMEUNKNOWN` for every write and barrier, which go-redis does not retry. A pipeline whose client waits is never cut short.

The hash is stored at the hangup's event, because the resend can arrive during a slow commit, and is removed if the client turns out to have read every reply.
Blocking commands do not count toward the 2 s, so a program can cancel a barrier and start again. Only clients that are named go-redis, or have no name, are traced.

- **Cost:** for 11 s that process also gets `OUTCOMEUNKNOWN` for an intended repetition, and for a harmless resend of `SET`s. If the refusals exceed 32 MiB, each resend times out, and the program gets that error.
  Up to three clock readings and uncontended locks for each wakeup of a connection, a hash and a map lookup for each write of a pipeline's first group, and a `getsockopt` for each connection.
- **Tests:** `TestRedisSlowPipelineIsNotAppliedAgain` in test/e2e, and internal/gateway/resp/resend_test.go. The case left the counter at 1.
- **Still open:** [any other resend](redis-resend-after-lost-reply.md).
