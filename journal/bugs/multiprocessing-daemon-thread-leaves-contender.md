# A daemon thread of a multiprocessing child left a contender

- **Found by:** a model testing release 0.10.0.
- **Symptom:** the child ended normally while its daemon thread waited for a lock. The key stayed under the parent's lease.
- **Cause:** `await_removals` waits only for the keys of failed calls, and the child's `os._exit` skips `drain_all_contenders`.
- **Fix:** none. The child's finalizer runs while its other threads still can, so a drain there would fail their calls, as in `c-exit-fails-waiting-thread`.
- **Attempt, undone.** The finalizer joined the other threads with `threading._shutdown`, drained, and blocked later lock calls. [A spawned child then hung](spawned-child-hangs-at-exit.md), which is worse than this bug.
  Exempting those children failed too, since [a child cannot read its own start method](changed-start-method-leaves-contender.md).
- **Test:** the scenario `multiprocessing-daemon-thread-leaves-contender`.
