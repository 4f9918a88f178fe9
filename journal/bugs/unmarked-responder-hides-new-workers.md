# One handler without a mark hid new workers

- **Found by:** a model testing [an earlier fix](unmarked-rank-step-gets-sigterm.md). No release had the bug.
- **Symptom:** 9 of 10 forking jobs with a real `RLIMIT_RTTIME` had a worker without SIGTERM.
- **Cause:** every new orphan counted as a step, even one that its parent had before its signal.
- **First fix:** such an orphan counts as a worker. That left 1 of 5 jobs: one that is forked between that listing and the signal still got only SIGKILL.
- **Fix:** a process with a real `RLIMIT_RTTIME` has its mark in `RLIMIT_RSS`, so the ordinary rules apply to it. No rule was added.
- **Still open:** a process that has both limits, or is another user's. Its late orphan and its step have the same parent, limits and start time, to the kernel's 10 ms. Signaling both kills checkpoints, and stopping the tree [bred worse bugs](../sigterm-without-stopping.md). `RLIMIT_LOCKS` already marks nested trees.
- **Test:** the scenario of this name.
