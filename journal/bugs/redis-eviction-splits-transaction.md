# An eviction made ioredis apply part of a transaction

- **Found by:** a model testing the Redis gateway.
- **Symptom:** ioredis 5.11 with `multi({pipeline: false})` queued a `SET` of 9 MB, and paused for 3.5 s while another client sent a large command.
  Its next `SET` was applied alone, and `EXEC` got `ERR EXEC without MULTI`. The default, pipelined `multi()` failed cleanly.
- **Cause:** the gateway freed a stalled client's memory by closing its connection. ioredis reconnects and continues, without `MULTI` or `WATCH`.
- **Fix:** the eviction wakes the connection, which discards its incomplete command, queued commands and watched keys (`evictWaitingConnection`).
  The command and `EXEC` get `TRYAGAIN`. If only watched keys were lost, `EXEC` reports a conflict.
- **Cost:** a stalled sender keeps its connection slot.
- **Limit:** the connection still closes if it has queued replies, which cannot be dropped, or a blocked command, or if an overload evicts a running command that has not started its commit.
  A broker's restart has the same effect on ioredis, as a restart of Redis has.
- **Tests:** `TestEvictionOfStalledSenderKeepsItsConnection` in internal/gateway/resp. `TestRedisLargestCommandsPassStalledClients` in test/e2e now expects `TRYAGAIN` for its stalled sender.
