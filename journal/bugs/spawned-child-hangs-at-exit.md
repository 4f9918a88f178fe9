# A spawned child hung in an `atexit` handler

- **Found by:** a model testing release 0.10.0.
- **Symptom:** a child of `multiprocessing` with the start method `spawn` never exited. Its `atexit` handler joined a daemon thread, whose `lock` ignored its timeout.
- **Cause:** after [the child's finalizer](multiprocessing-daemon-thread-leaves-contender.md), `suspend_thread_at_exit` blocks each lock call of another thread. A spawned child runs its `atexit` handlers after that finalizer.
- **Fix:** that change of the finalizer was undone.
- **Test:** the scenario of this name.
