# A user without a grant kept its Redis connections

- **Found by:** a model testing the Redis gateway.
- **Symptom:** after the last `revoke`, a connection still answered `PING` and `MULTI`, and kept its slot.
- **Cause:** the broker closed only the gateway's native connection, and an idle client does not notice that.
- **Fix:** `watchGrants` holds an idle native connection for each restricted user. When that closes and a new handshake is refused, the user's Redis
  connections close, each after the replies to the commands that it has read.
- **Cost:** one native connection and one goroutine for each restricted user, and no wakeups.
- **Test:** `TestGrantsThroughGoAndRedis` in test/operations.
