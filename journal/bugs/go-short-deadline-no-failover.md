# Go calls with short deadlines never left a paused broker

- **Found by:** a model testing paused brokers.
- **Symptom:** with two endpoints, every read with a deadline of 250 ms failed for the whole pause.
- **Cause:** the watchdog counted silence only while a call was pending, and only a success elsewhere changed the preferred endpoint.
- **Fix:** silence belongs to the endpoint. Requests of abandoned calls count, and a silent connection or handshake moves the preference to the next endpoint.
- **Cost:** keepalives continue until an abandoned request is answered.
- **Tests:** `TestShortCallsLeavePausedBroker`.
