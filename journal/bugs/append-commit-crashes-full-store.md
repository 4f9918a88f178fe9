# One commit of appends exhausted the members' memory for good

- **Found by:** a model testing the limits on memory.
- **Symptom:** A commit of 2 MB that appended to 92,340 values of 32,000 B was acknowledged. The member then exited with `out of memory`, at each start too.
- **Cause:** The quota counted only growth, and the commit rewrote 3 GB beside the published tree.
- **Fix:** From feature level 8, the appends of a commit may rewrite a quarter of the quota, between 32 and 384 MiB. For an older entry beyond that, a member releases its published tree, and frees the old chunks as it goes.
- **Cost:** Such a commit gets `ErrTooLarge`. During such an older entry a member serves nothing, and loses its old snapshots.
- **Test:** `TestAppendsOfOneCommitAreLimitedFromLevelIntegrity`, `TestAmplification`, `TestCrashLoopEndsDuringUpgrade`.
