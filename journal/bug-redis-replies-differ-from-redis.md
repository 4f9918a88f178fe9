# Misplaced MULTI, WATCH and EXEC differed from Redis

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a nested `MULTI`, or `WATCH` inside `MULTI`, aborted the transaction. `EXEC extra` left it open.
- **Cause:** the dispatcher treated these like any command that cannot be queued.
- **Fix:** as in Redis 7.0, the first two get an error and keep the transaction, and the third discards it with `EXECABORT`.
- **Tests:** `TestRedisGateway/transactions` in test/e2e.

## What still differs

- `EXEC` is all or nothing, also for an invalid argument, and `INCR` accepts `01`, `+1` and `-0`. Both follow from the store's commits.
- A pipelined `SET` past a quota succeeds if a later command of its group frees the space. The quota is never exceeded. The gateway does not know the
  sizes of the values that a group overwrites, so it would need a commit for each write, and such a pipeline outlasts the timeout after which
  go-redis resends. A fix needs members that check a quota after each operation of a commit.
