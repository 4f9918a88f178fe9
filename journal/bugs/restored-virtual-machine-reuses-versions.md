# A virtual machine that was restored with its memory lost commits

- **Found by:** a model testing recovery and restores.
- **Symptom:** A stale voter and one that was restored with its witness elected a leader, and versions repeated.
- **Cause:** The two have the bytes of a correct majority, and run no recovery. Only the brokers and the third voter had evidence.
- **Fix:** That of [reverted volumes](reverted-storage-array-reuses-versions.md), which depends on no recovery. A timeline's ID is random, because this leader repeats a Raft term.
- **Tests:** `TestRolledBackMembersRepeatNoTimeline` and `TestBrokerRefusesHistoryThatHasPassedItsVersion`.
