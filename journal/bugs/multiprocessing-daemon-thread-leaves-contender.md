# A daemon thread of a multiprocessing child left a contender

- **Found by:** a model testing release 0.10.0.
- **Symptom:** the child ended normally while its daemon thread waited for a lock. The key stayed under the parent's lease.
- **Cause:** `await_removals` waits only for the keys of failed calls, and the child's `os._exit` skips `drain_all_contenders`.
- **Fix:** none. The child's finalizer runs while its other threads still can, so a drain there would fail their calls, as in `c-exit-fails-waiting-thread`.
- **Test:** the scenario `multiprocessing-daemon-thread-leaves-contender`.
