# ROOTCAST.WAITKEY was closed as stalled during the gateway's own fetch

- **Found by:** a model testing the Redis gateway.
- **Symptom:** of four waiters for a 12 MiB value behind a slow link, three were closed and one got `TRYAGAIN` after 7 of its 60 s.
- **Cause:** the whole command counted as a wait for the client, and the wait for memory had the gateway's timeout in place of the command's.
- **Fix:** only the wait for the key counts. The value waits for memory until `timeout_ms`, and a failed fetch releases its memory and is repeated.
- **Cost:** one fetch must still fit `--resp-timeout` plus 1 s for every 4 MB.
- **Tests:** `TestRedisKeyWaitSurvivesSlowFetch` in test/e2e.
