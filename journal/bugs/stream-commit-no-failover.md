# `StreamCommit` never left a paused broker

- **Found by:** a model testing paused brokers.
- **Symptom:** each call waited 10 s for a handshake, or failed at its deadline.
- **Cause:** the attempt's own connection had no watchdog, and the idle shared one looked open.
- **Fix:** the shared connection checks the broker during the attempt, which ends when the endpoint is found silent.
- **Cost:** with several endpoints, a goroutine for each attempt, and keepalives.
- **Tests:** `TestShortCallsLeavePausedBroker`.
