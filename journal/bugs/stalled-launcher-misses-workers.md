# A launcher that stalled for 1 s left workers without SIGTERM

- **Found by:** a model testing release 0.9.0.
- **Symptom:** 1 to 5 workers ran until SIGKILL.
- **Cause:** after a stall, a resumed process counted as stopped, so the signal went to a stale list.
- **Fix:** [SIGTERM no longer stops the tree](../sigterm-without-stopping.md). No rule depends on when a process is found.
- **Test:** `TestPreemption/blocked_SIGTERM` and `TestLeaseRunTermination/detaching_workers` in test/e2e. The stall itself has no test, because the state that it hit no longer exists.
