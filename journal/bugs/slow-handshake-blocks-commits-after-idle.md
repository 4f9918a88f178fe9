# Slow handshakes blocked the commits of an idle Go client

- **Found by:** a model testing the clients' fixes.
- **Symptom:** with two brokers that answer in 1.1 s, no commit succeeded after 5 s without one.
- **Cause:** an attempt waits 1 s for a recent log index, and only a call that still waited took it from the handshake.
- **Fix:** the handshake itself updates the shared connection, for the next attempt.
- **Cost:** none.
- **Tests:** `TestCommitAfterIdleTimeToleratesSlowHandshake`.
