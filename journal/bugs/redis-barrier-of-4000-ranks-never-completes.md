# A barrier of 4,000 Redis connections on one broker never completed

- **Found by:** a model testing the Redis gateway.
- **Symptom:** all ranks got `BARRIERABORTED`, and meanwhile the user's other commands got `TRYAGAIN`.
- **Cause:** the blocked connections' memory lowered the broker's request limit to 4 MiB, of which one user may hold half. The arrivals that fitted
  waited for those that did not.
- **Fix:** each blocked command raises that minimum by twice the size of its request.
- **Cost:** with 4,096 blocked commands, requests may take 12 MiB in place of 4 MiB, and more with long names.
- **Tests:** `TestRedisBarrierOfNearlyAllConnections` in test/e2e.
