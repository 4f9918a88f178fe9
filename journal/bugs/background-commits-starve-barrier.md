# Large commits starved a barrier of the same client

- **Found by:** a model testing the brokers' fixes.
- **Symptom:** a barrier timed out although all ranks waited, while their Go clients committed 30 MiB at a time over slow links.
- **Cause:** a broker stops counting a connection's arrivals while it postpones a large request on it, and the resumed arrival queued behind the next one.
- **Fix:** while a barrier call of a Go client waits, its commits above 32 KiB share a second connection, unless the dial fails. The C client never shares a connection between calls.
- **Cost:** a second connection. Programs built with an earlier Go client still share the connection.
- **Tests:** `TestPostponedLargeCommitDoesNotBlockBarrierConnection`.
