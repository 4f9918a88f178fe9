# An exception at the edge of a `with` block kept its lock

- **Found by:** a model testing release 0.10.0.
- **Symptom:** a Python signal handler raised at the entry or the exit of `with session.lock(...)`. The lock stayed held until its lease ended.
- **Cause:** CPython can run a handler at the entry of any Python function, such as `Lock.__enter__`, `__exit__` and `unlock`. No caller then releases the lock.
- **Fix:** none. It needs a context manager in C.
- **Test:** the scenario of this name.
