# An interrupted Python `lock` call kept the lock

- **Found by:** a model testing the client libraries.
- **Symptom:** Every contender waited for as long as the lease was renewed.
- **Cause:** A signal handler raised after the native call had succeeded, and its result was dropped. Likewise, a cancellation hid the error of the unlock at the end of an `async with` block.
- **Fix:** The call releases a lock that it cannot return. If a release fails and no caller learns that, the lease is closed.
- **Tests:** `test_signal_leaves_no_lock` and `test_unreported_unlock_failure_closes_lease`.
