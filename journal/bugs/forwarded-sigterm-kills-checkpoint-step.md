# Below a wrapper that forwards SIGTERM, the checkpoint step got SIGTERM

- **Found by:** a model testing [SIGTERM without a stop](../sigterm-without-stopping.md). No release had the bug.
- **Symptom:** 479 of 480 steps died.
- **Cause:** the wrapper's signal preceded the program's mark, so the program forked its step without one.
- **Fix:** the descendants of a process that responds are marked before its signal.
- **Test:** the scenario of this name.
