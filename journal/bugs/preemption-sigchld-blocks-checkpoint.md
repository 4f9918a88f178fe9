# A preemption's SIGCHLD hung a handler that calls wait

- **Found by:** a model testing release 0.9.0.
- **Symptom:** ranks blocked in their SIGCHLD handlers until SIGKILL.
- **Cause:** the kernel reports a child's stop and continuation to its parent.
- **Fix:** [SIGTERM no longer stops the tree](../sigterm-without-stopping.md).
- **Test:** `TestPreemption/no_other_signal` in test/e2e.
