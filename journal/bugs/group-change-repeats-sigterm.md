# A SIGTERM handler that changed its process group got a second SIGTERM

- **Found by:** a model testing preemption with `trap 'exec timeout 10 STEP' TERM`, which failed in 58 of 300 jobs.
- **Cause:** Each process's group was read again at its turn, when its old group had had the signal and its handler had run.
- **Fix:** The groups of a group's members are read just before its signal, and not afterwards.
- **Cost:** A process that leaves its group between that read and the signal gets only SIGKILL. With workers started by `setsid` in a tight loop on loaded cores, a second model saw that in 19 of 402 jobs,
  against 2 of 458 before. The fix stays, because a killed checkpoint is worse than a new worker without SIGTERM. That is the open bug `group-change-misses-sigterm`.
- **Test:** `TestProcessThatLeftSignaledGroupGetsNoSecondSIGTERM`.
