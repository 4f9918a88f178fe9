# One handler without a mark hid new workers

- **Found by:** a model testing [an earlier fix](unmarked-rank-step-gets-sigterm.md). No release had the bug.
- **Symptom:** 9 of 10 forking jobs with a real `RLIMIT_RTTIME` had a worker without SIGTERM.
- **Cause:** every new orphan counted as a step, even one that its parent had before its signal.
- **State:** open. Such an orphan now counts as a worker, which left 1 of 5 jobs: one that is forked between that listing and the signal still gets only SIGKILL.
- **Test:** the scenario of this name, which is expected to fail, and runs only by name.
