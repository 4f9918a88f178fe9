# Reverting all volumes to a snapshot reused the store's versions

- **Found by:** a model testing recovery and restores.
- **Symptom:** After the members booted from one snapshot, a put returned a version that another had had, under the same store ID. Two brokers answered one token differently, and nothing was logged.
- **Cause:** The members cannot tell that from a power loss. Each running broker sent a higher version in its `Hello`, which the server accepted.
- **Fix:** A server confirms a child's higher version with a `ReadIndex`, and holds the child's commits meanwhile. If the reply is lower, the members stop until a forced recovery. Timelines show the loss after the store has passed that version. See [brokers as evidence](../broker-evidence.md).
- **Cost:** One `ReadIndex` when a broker connects to a parent that is behind it.
- **Tests:** `TestRolledBackMemberGetsNoCommitBeforeItLearnsOfTheLoss`, `TestBrokerRefusesHistoryThatHasPassedItsVersion`, `TestRolledBackMembersRepeatNoTimeline` and `TestBrokerStopsRevertedStoreUntilForcedRecovery`.
