# Two failed mounts lost a commit

- **Found by:** a model testing recoveries with real processes.
- **Symptom:** A member had once recovered into its bare mount point. After a power loss its old volume was mounted, and another member had none. The store resumed without the last commits.
- **Cause:** A member that had not yet chosen an epoch merged the peers' record of its own later recovery, and so erased the proof that its disk was old.
- **Fix:** That record marks the disk as damaged. A member announces its recovery only once its own disk holds it, so a crash causes no false mark. See [the rules](../recovery-evidence.md).
- **Cost:** One more sync in sequence in each recovery.
- **Tests:** `TestDiskWithoutItsLastRecoveryCountsAsDamaged`, `TestInterruptedRecoveriesDamageNoDisk`, and the model with `recoveryEpochs`.
