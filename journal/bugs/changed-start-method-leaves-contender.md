# A forked child that selected `spawn` left its contender

- **Found by:** a model testing release 0.10.0.
- **Symptom:** a forked child called `set_start_method("spawn", force=True)`, and later ended while its daemon thread waited for a lock. The key stayed under the parent's lease. A spawned child that selects `fork` still [hangs at its exit](spawned-child-hangs-at-exit.md).
- **Cause:** `await_removals_at_exit` reads the start method of the process's future children, which need not be its own.
- **Fix:** that test and the drain were undone, which ends the hang. The key stays, as for [any daemon thread](multiprocessing-daemon-thread-leaves-contender.md).
- **Test:** the scenario of this name.
