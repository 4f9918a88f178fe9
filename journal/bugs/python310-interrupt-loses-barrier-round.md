# On CPython 3.10, an interrupted barrier lost its round

- **Found by:** a model testing the client libraries.
- **Symptom:** The repeated call counted in the next round.
- **Cause:** `barrier` wrapped `fence`, which had deleted the kept result, and 3.10 runs signal handlers after each call. The kept results were also separate for each thread, and for `str` and `bytes`.
- **Fix:** Each public method acknowledges the outcome with an attribute read in its return statement. See [the owner of an outcome](../round-outcomes.md).
- **Tests:** `test_signal_loses_no_release`, which CI also runs on 3.10, and `test_no_handler_runs_between_return_and_caller`.
