# A SIGTERM handler that changed its process group got a second SIGTERM

- **Found by:** a model testing preemption with `trap 'exec timeout 10 STEP' TERM`, which failed in 58 of 300 jobs.
- **Cause:** Each process's group was read again at its turn, when its old group had had the signal and its handler had run.
- **Fix:** The groups of a group's members are read just before its signal, and not afterwards.
- **Limit:** A process that leaves its group in the microseconds between that read and the signal gets only SIGKILL.
- **Test:** `TestProcessThatLeftSignaledGroupGetsNoSecondSIGTERM`.
