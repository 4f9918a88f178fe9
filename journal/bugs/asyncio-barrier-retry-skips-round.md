# An asyncio barrier that was repeated after `Task.cancel` joined the next round

- **Found by:** a model testing the client libraries.
- **Symptom:** The other ranks were released from a step that the rank had not reached.
- **Cause:** The native session forgot the round before the canceled task had stored its outcome in a table of the asyncio session.
- **Fix:** The native session keeps the outcome until a caller has it, and a call is bound to its round before its thread starts. See [the owner of an outcome](../round-outcomes.md).
- **Tests:** `test_cancellation_loses_no_release` and `test_overlapping_calls_count_once`.
