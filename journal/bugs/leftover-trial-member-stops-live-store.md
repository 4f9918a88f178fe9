# A leftover member of a trial restore stopped the live store

- **Found by:** a model testing restores on real processes.
- **Symptom:** Two machines of a trial were emptied and added to the live store. The third started with its trial directory, and both stopped.
- **Cause:** A member stops when a successor of its store lists it, because it may have booted from an old disk. Nothing recorded that it had moved the other way.
- **Fix:** From feature level 6, `member add` stores the IDs of [all known stores](unlogged-store-stops-restored-store.md) in the member's entry of the membership. Such a store does not stop that member, nor keep it from joining. If the member boots from its trial disk, it stops nobody.
- **Rejected:** Believing a non-voter only if its store has a leader, or only before a recovery: an old disk could then revive a replaced store. Comparing Raft IDs with the backup's: a member can be added between a backup and a real restore. A file in the data directory, which a new disk lacks.
- **Cost:** Member list format 3. Only pongs to the same store or an empty member carry it, because [another store may run an earlier release](downgrade-restore-misses-omitted-members.md). `member add` sends up to two more requests, and takes up to 3 s longer if the new machine does not answer, so a shorter `--timeout` then adds nothing.
- **Failed attempt:** A limit of 3 s on that machine's answer. Reading a log of 1.1 GiB took 2.7 s, so its stores could be dropped silently. The command now waits for a connected member, or fails.
- **Still open:** An addition below level 6, or one that finds no record of the trial. The case is `unrecorded-trial-stops-live-store`.
- **Tests:** `TestTrialRestoreDoesNotStopMachinesAddedAfterIt` and `TestMachineOfRunningTrialRestoreCanBeAdded`.
