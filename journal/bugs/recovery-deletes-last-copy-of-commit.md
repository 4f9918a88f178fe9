# A recovery ignored an intact log beside a corrupt checkpoint, and deleted it

- **Found by:** a model testing recoveries with real processes.
- **Symptom:** One voter was stale, one had a corrupt checkpoint, and one a damaged last frame. The store resumed without a commit, and deleted the only log that held it.
- **Cause:** A corrupt directory counted as empty, and the end of the recovery removed its quarantine.
- **Fix:** The valid frames of a corrupt directory, and a record beside the witness, identify a committed entry that bounds the floor. The files are retained unless a recovered majority vouches for the log. See [the rules](../recovery-evidence.md).
- **Cost:** An operator deletes `quarantine-N/` after a power loss with a corrupt disk.
- **Tests:** `TestRecoveryRefusesToContinueBelowRemnant`, `TestPowerLossWithOneCorruptDiskRecoversAndRetainsFiles`, and the model with `remnants`.
