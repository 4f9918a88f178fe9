# A signal handler's exception dropped a batch of a Python watch

- **Found by:** a model testing the Python client with a periodic SIGALRM. 387 interrupted calls lost 72 keys.
- **Cause:** the C library had advanced the watch, and CPython ran the pending handler before `read_batch` returned the result.
- **Fix:** `call_once` stores the native result without running bytecode, and the next call returns it. The entry is deleted after the last call of the method.
- **Limit:** a handler that raises in the caller's own frame is outside the library.
- **Elsewhere:** [barriers](python-signal-loses-barrier-round.md) had the same bug. An interrupted write is documented as unknown, and reads have no state.
- **Test:** `test_interrupted_watch_keeps_batch` in clients/tests. `test_watch_returns_batch_directly_to_caller` fails if `__next__` wraps `read_batch`, because a handler could raise in that frame.
