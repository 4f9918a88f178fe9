# The timer for go-redis pipelines broke pipelines that had succeeded

- **Found by:** a model testing the [attempted fix](redis-slow-pipeline-is-resent.md) for slow pipelines. No release had the timer.
- **Symptom:** with a `ReadTimeout` of 15 s, one `INCR` and 900,000 `SET`s failed after 61 s with the counter at 4. Before, they succeeded in 9 s.
  With default options, 500,000 `SET`s that had taken 4.8 s were partly refused.
- **Cause:** the timer refused every write after 4 s. A refusal has almost 100 bytes, against 5 for `OK`, so they filled the reply queue, and the gateway stopped reading while go-redis was still sending.
- **Fix:** the timer is removed. With a `ReadTimeout` of 40 s, the 900,000 `SET`s take 11.6 s, and the counter is 1.
  `waitForBlockedSender` had used the timer to exempt go-redis. It now exempts by `LIB-NAME`, and also exempts a client without one, which may be go-redis with `DisableIdentity`.
  Its wait after the client's last read is at most a sixteenth of `--resp-timeout`, which fits the documented margin of a client's read timeout.
- **Cost:** the bug of slow pipelines is open again. ioredis before 5.8 sends no `LIB-NAME`, so the [rest of its long pipeline](redis-long-pipeline-tail-passes-failure.md) can pass a failure, as in earlier releases.
- **Test:** `TestWaitForBlockedSenderFitsClientTimeout` in internal/gateway/resp covers the wait. The long pipeline was run by hand.
