# A refused C commit said that its outcome was unknown

- **Found by:** a model testing throttled moves.
- **Symptom:** A commit that was not applied ended with `ROOTCAST_UNAVAILABLE` and the text "outcome unknown".
- **Cause:** A recorded refusal resolved an earlier attempt's uncertainty near the deadline. `record_failure` then kept the earlier error.
- **Fix:** The refusal discards the earlier error.
- **Tests:** `test_refusal_at_deadline_replaces_unknown_outcome`.
