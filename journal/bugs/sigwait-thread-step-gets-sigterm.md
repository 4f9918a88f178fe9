# The step of a program with `sigwait` in a second thread got SIGTERM

- **Found by:** a model testing [SIGTERM without a stop](../sigterm-without-stopping.md). No release had the bug.
- **Symptom:** 284 of 320 background steps died.
- **Cause:** only the main thread's `wchan` was read, and the program's wait status went to its wrapper.
- **Fix:** a process with several threads whose main thread blocks the signal counts as responding.
- **Test:** the scenario of this name.
