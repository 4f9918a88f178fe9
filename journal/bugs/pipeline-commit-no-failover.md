# `Pipeline.Commit` never left a paused broker

- **Found by:** a model testing paused brokers.
- **Symptom:** with deadlines of 2 s, every commit had an unknown outcome for the whole pause.
- **Cause:** a link had no keepalive, and its attempt used up the deadline.
- **Fix:** a link that awaits input has the client's own connection check the broker, and closes when the endpoint is found silent.
- **Cost:** with several endpoints, a keepalive every 0.8 s while a pipeline is busy.
- **Tests:** `TestShortCallsLeavePausedBroker`.
