# A job that took SIGTERM with sigwait lost its grace period

- **Found by:** a model testing release 0.9.0.
- **Symptom:** 64 ranks with 64 threads each got SIGTERM up to 13 s late, or together with SIGKILL.
- **Cause:** the launcher resumed and stopped a process that blocked the signal 50 times, and read every thread's state in each pass. The timer for SIGKILL was already running.
- **Fix:** [SIGTERM no longer stops the tree](../sigterm-without-stopping.md). The first rank had it after 0.07 s. The grace period starts once it is sent.
- **Test:** `TestPreemption/blocked_SIGTERM` in test/e2e.
