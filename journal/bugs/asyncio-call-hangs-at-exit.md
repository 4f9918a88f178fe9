# An asyncio call from an `atexit` function never returned

- **Found by:** a model testing the client libraries.
- **Symptom:** The process did not exit, and kept renewing its leases.
- **Cause:** `weakref.finalize` stopped the idle threads at exit, and the pool then gave one of them the call.
- **Fix:** The finalizers do not run at exit. The threads are daemons.
- **Tests:** `test_calls_continue[exit]`.
