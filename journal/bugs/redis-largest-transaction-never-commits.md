# A transaction that read 32 MiB and wrote 32 MiB never committed

- **Found by:** a model testing the Redis gateway.
- **Symptom:** `TRYAGAIN` on every attempt, on an idle broker.
- **Cause:** the reply's values, the commit and the broker's copy of it took 96 MiB, so the broker closed the commit's connection.
- **Fix:** above 48 MiB in all, the gateway reads only versions and sizes, commits on those versions, and then fetches the values from the earlier
  snapshot.
- **Cost:** if that fetch fails, the reply is `OUTCOMEUNKNOWN`, with a message that the command was applied.
- **Tests:** `TestRedisLargestTransactionCommits` in test/e2e.
