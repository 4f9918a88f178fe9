# A C call ignored `should_cancel` while replies arrived

- **Found by:** a model testing the C client.
- **Symptom:** a listing of large values ran for 15 s after its cancellation.
- **Cause:** the callback ran only after a wait without an event.
- **Fix:** it also runs after a wait with an event, once 400 ms have passed since it last ran.
- **Cost:** one more read of the clock for each wait.
- **Tests:** `test_busy_call_is_canceled`.
