# An old disk beside an empty one reused versions that brokers held

- **Found by:** a model testing recovery and restores.
- **Symptom:** One voter had crashed, one lost its disk, and the third booted from an old copy. The store resumed below the brokers' version, under its ID.
- **Cause:** The members have the same bytes after a harmless power loss, and ignored the brokers' versions.
- **Fix:** That of [reverted volumes](reverted-storage-array-reuses-versions.md). The version in a commit's reply counts too, since its announcement may never have arrived.
- **Tests:** `TestReplyToCommitIsEvidenceBeforeItsAnnouncement` and `TestRestartedRelayPassesOnTheEvidenceOfItsLeaf`. `TestLagIsNoLoss` and `TestClientGivesNoEvidence` show what must not stop a store.
