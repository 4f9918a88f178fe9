# An interrupted `force-recover` outranked the store that went on

- **Found by:** a model testing recovery and restores.
- **Symptom:** The first command reported success for a store that never elected a leader. The old store went on, and a second command erased its later commits.
- **Cause:** A higher generation counted as a more recent log, and the command returned once one member had written the new ID.
- **Fix:** The lineage holds the origin of the log and the term of the fork. A log without a later entry compares by its position in the origin. The command waits until the new store has a leader and a serving majority.
- **Cost:** The command takes one election longer.
- **Tests:** `TestInterruptedForcedRecoveryDoesNotOutrankContinuedStore`, `TestStoreServesOnlyWithItsOwnLeaderAndMajority` and `TestModelNeedsLineage`. The original script requires the interrupted command to exit with 0, so it now ends in its set-up. The first test interrupts the recovery on the member instead.
