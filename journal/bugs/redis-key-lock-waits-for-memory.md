# A key lock and the gateway's memory could wait for each other

- **Found by:** a model reading the Redis gateway.
- **Symptom:** the one connection outside the pool could wait for a key's retry lock, whose holder waited for that memory, until a timeout.
- **Cause:** that connection must never wait for another one, and the lock broke this rule.
- **Fix:** it retries without the lock.
- **Tests:** `TestAccountOverLimitDoesNotWaitForKeyLock` in internal/gateway/resp.
