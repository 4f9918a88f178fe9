# A member dropped its pins when it caught up from a checkpoint

- **Found by:** a model testing snapshots under pauses and partitions.
- **Symptom:** Each member was paused in turn and installed a checkpoint. A renewed listing got `ErrSnapshotExpired`, although no member had restarted.
- **Cause:** The history discarded all pins at any reset, because they share no memory with the new tree.
- **Fix:** It keeps those of the same store, and charges each for its whole tree.
- **Cost:** They count against the unchanged limit of 1 GiB, so a larger snapshot still ends there, as the manual says of that limit.
- **Test:** `TestPinSurvivesACheckpointIfItsWholeTreeFits`.
