# A daemon thread of a multiprocessing child left a contender

- **Found by:** a model testing release 0.10.0.
- **Symptom:** the child ended normally while its daemon thread waited for a lock. The key stayed under the parent's lease.
- **Cause:** `await_removals` waits only for the keys of failed calls, and the child's `os._exit` skips `drain_all_contenders`.
- **Fix:** a child that has a daemon thread first joins its other threads, as `multiprocessing` would next, and then drains. So only the calls of daemon threads end, and they never return, as at the end of the interpreter.
  A drain without the join would fail live calls, as in `c-exit-fails-waiting-thread`.
- **Cost:** it calls the private `threading._shutdown`. Such a child prints an uncaught exception only after that join. With the start method `spawn`, an `atexit` handler's `lock` can get `ClosedError` from a client that was drained.
- **Test:** the scenario of this name, and `test_multiprocessing_child_ends_only_lock_calls_of_daemon_threads`.
