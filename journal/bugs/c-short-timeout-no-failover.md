# C and Python calls with short timeouts never left a paused broker

- **Found by:** a model testing paused brokers.
- **Symptom:** a loop of `read_batch(1)` never used the second endpoint.
- **Cause:** each request counted silence from zero.
- **Fix:** the endpoint keeps the start of its silence across abandoned attempts, and any input clears it. After 1.2 s, later calls start at the next endpoint.
- **Cost:** two calls that are abandoned 1.2 s apart, with no input between them, also move the preference.
- **Tests:** `test_short_calls_leave_paused_broker`.
