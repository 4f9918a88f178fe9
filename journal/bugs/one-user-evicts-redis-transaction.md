# One user's many small Redis transactions evict another's idle one

- **Found by:** a model reading the gateway. It was reproduced in the memory pool, and not on processes.
- **Trigger:** a user fills the gateway's pool with open transactions, each smaller than another user's, and one more of its commands waits for 2 s.
- **Symptom:** the other user's transaction is discarded, so its `EXEC` fails.
- **Cause:** `evictStalledAccounts` ordered the stalled connections by their own size.
- **Fix:** it orders them by their user's total first.
- **Test:** `TestStalledAccountsOfTheLargestUserAreEvictedFirst`.
- **Cost:** none.
