# Misplaced MULTI, WATCH and EXEC differed from Redis

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a nested `MULTI`, or `WATCH` inside `MULTI`, aborted the transaction. `EXEC extra` left it open.
- **Cause:** the dispatcher treated these like any command that cannot be queued.
- **Fix:** as in Redis 7.0, the first two get an error and keep the transaction, and the third discards it with `EXECABORT`.
- **Tests:** `TestRedisGateway/transactions` in test/e2e.

## A pipelined SET past a quota

- **Symptom:** it got `OK` if a later command of its group freed the space.
- **Cause:** the members checked only the net growth of the commit that the group shares.
- **Fix:** the gateway marks such a commit (`kv.SetQuotaMarker`). From feature level 5, the members check its highest growth after any operation that adds bytes, for prefixes and for the store.
  That can refuse a valid `MSET`, or a write behind a prefix deletion. The gateway splits a refused group, and a single command has no marker, so each reply is exact.
- **Cost:** up to 5 bytes for each merged commit, and one comparison for each operation and quota. A group at its quota takes more commits.
- **Rejected:** a commit for each write, which outlasts the timeout of go-redis. A flag in the operation's kind, which earlier releases refuse, so that each pipeline would need a second attempt during an upgrade.
- **Tests:** `TestRedisPipelineChecksQuotaForEachCommand` in test/e2e, and internal/state/statemachine/quotamarker_test.go.

## What still differs

- `EXEC` is all or nothing, also for an invalid argument, and `INCR` accepts `01`, `+1` and `-0`. Both follow from the store's commits.
