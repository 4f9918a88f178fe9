# One handler without a mark hid new workers

- **Found by:** a model testing [an earlier fix](unmarked-rank-step-gets-sigterm.md). No release had the bug.
- **Symptom:** 9 of 10 forking jobs with a real `RLIMIT_RTTIME` had a worker without SIGTERM.
- **Cause:** every new orphan counted as a step, even one that its parent had before its signal.
- **First fix:** such an orphan counts as a worker. That left 1 of 5 jobs: one that is forked between that listing and the signal still got only SIGKILL.
- **Fix:** a process with a real `RLIMIT_RTTIME` has its mark in `RLIMIT_RSS`, so the ordinary rules apply to it. No rule was added.
- **Third fix:** a process with real values of both limits has its mark in the low bits of `RLIMIT_RSS`, which lowers that by up to 16 MiB.
- **Open:** [a process that can hold no mark](unchangeable-limits-hide-late-worker.md).
- **Test:** the scenario of this name, and `real-limits-hide-late-worker`.
