# Omitted machines kept serving while their successors were down

- **Found by:** a model testing restores on real processes.
- **Symptom:** An earlier store's backup was restored on one member and on new machines with the other two names, which then failed. The old machines reached that member, and acknowledged a put that the restored store lacked.
- **Cause:** `FrameServing` needed a leader and a refusal, and [the refusal](restore-misses-replaced-machines.md) needed a working link to the successor.
- **Fix:** The frame follows every pong to a store that the sender's may have replaced. The sender must have recovered, and its store must once have had a leader. A machine has one witness, so an old disk never passes that test alone. Only toward a forced store is a current leader still needed, because a voter can miss a forced recovery.
- **Cost:** An unordered store's member of release 0.5.0 or earlier closes its link at each frame. An old data directory that is started with its own, separate witness directory counts as current.
- **Not covered:** A rebooted member reports nothing until it has recovered, unless [its lineage records the old store](old-disk-stops-restored-store.md).
- **Tests:** `TestOmittedMachinesStopWhileTheirSuccessorsAreDown` and `TestHolderOfAbandonedForcedStoreDoesNotStopLaterOne`. `TestVoterWithDiskOfEarlierRestoreDoesNotStopStore` now drops the voter's witness: with it, the disk was that of the latest restore, which is this bug.
