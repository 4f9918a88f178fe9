# The test of a Redis client's hangup failed once in CI

- **Symptom:** `TestRedisDiscardedCommands/hangup` found that the `INCR` of a closed connection was applied.
- **Cause:** The test, and not the gateway. A child of a parallel test holds every descriptor from its fork to its exec, so the socket was still open.
  The check failed in 0 of 200 repetitions alone, and in 22 of 200 beside goroutines that start processes.
- **Fix:** The test shuts the socket down before it closes it. It then passed all 400, and failed all 400 once the gateway's check was removed.
