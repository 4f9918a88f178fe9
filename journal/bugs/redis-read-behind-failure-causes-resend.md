# A read behind a timed-out write made go-redis apply the write twice

- **Found by:** a model testing the Redis gateway.
- **Symptom:** the pipeline `INCR a; GET b` during 6 s without a majority left the counter at 2, and go-redis returned no error.
- **Cause:** every request to the broker had a timeout of its own. `INCR` failed after 4 s, and `GET` waited 4 s more, past the 5 s after which
  go-redis resends. The read, the fetch and the commit of one command added up in the same way, and a failed fetch of a large value was run again.
- **Fix:** a command has one deadline (`commandTimeout`). After a failure that took time, the rest of the pipeline shares that deadline plus an eighth of
  the timeout. A commit gets at least that eighth, so that contention does not end in `OUTCOMEUNKNOWN`. The shared deadline lapses one timeout later,
  because a client that always has a command outstanding never starts a new pipeline.
- **Cost:** for up to 4 s after a timeout, reads of the same pipeline get `TRYAGAIN` even if the store has recovered.
- **Not covered:** commands that succeed slowly still add up. One timeout for a whole pipeline would fail long pipelines on a healthy store.
- **Tests:** `TestRedisPipelineSharesOneTimeoutWithoutMajority` in test/e2e; `TestRequestsOfOneCommandShareItsTimeout` and
  `TestOnlyTimeoutShortensLaterCommands` in internal/gateway/resp.
