# A broker's crash loses held refusals, and ioredis resends their writes

- **Found by:** a model testing the Redis gateway. It is the remainder of the [same bug at a stop](redis-restart-loses-held-refusals.md). 0.6.0 had written the refusals of a short pipeline.
- **Symptom:** a program issued a barrier and 200 `SET`s, and computed while the broker was killed. It got `BARRIERABORTED`, and all writes were applied.
- **Cause:** the failure is in the socket, and the refusals are only in the broker's memory. Without the hold, writes [pass a failure](redis-small-writes-pass-failure.md) with no fault at all.
- **Test:** the case `redis-crash-loses-held-refusals` in test/scenarios.

## Failed attempts

Both keep the failure from the client, so that a crash makes it resend the whole pipeline in order.

| Attempt | Result |
|---|---|
| Release one byte of the held replies in place of one line | ioredis had the writes applied in 5 of 5 runs. The failure is written before the gateway reads the commands behind it |
| The same, and hold the failure while the socket has input | None applied in 10 runs with 200 or 1,000 writes. But a sender that finishes reading each line before it sends again waits out the hold: 229 to 716 of 1,000 writes were applied in 3 of 3 runs, without a crash. And ioredis still had 200 of 200 applied if it sent them after the failure was written |

The last result holds for any gateway: it cannot take back a written failure, and can crash before it refuses the next write.
- **Fixed in 0.9.0:** see [failed pipelines](../redis-failed-pipelines.md).
