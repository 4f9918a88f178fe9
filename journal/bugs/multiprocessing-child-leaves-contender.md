# A multiprocessing child left a contender

- **Found by:** a model testing release 0.10.0. Release 0.9.0 has it too.
- **Symptom:** the child's lock call timed out while its broker restarted, and the child then ended normally. Its key stayed under the parent's lease.
- **Cause:** `multiprocessing` ends a child with `os._exit`, which does not run `drain_at_exit`.
- **Fix:** a child's first lock or unlock call registers a finalizer with `multiprocessing`, which waits for the deletions. It ends no call, since the child's other threads are joined later.
- **Limits:** a call that fails in another thread after the child's target has returned is not awaited.
- **Test:** the scenario `multiprocessing-child-leaves-contender`.
