# A canceled asyncio barrier discarded its round's abort

- **Found by:** a model testing the client libraries.
- **Symptom:** The next call opened a round under the deleted prefix, and waited for ranks that had left.
- **Cause:** Both Python clients kept only the results of successful calls.
- **Fix:** An error that resolves a round is its outcome, and is kept like a release. See [the owner of an outcome](../round-outcomes.md).
- **Tests:** `test_cancellation_loses_no_abort` and `test_signal_loses_no_abort`.
