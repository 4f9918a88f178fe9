# A broker kept a parent that its requests no longer reached

- **Found by:** a model testing the broker tree.
- **Symptom:** One direction of a leaf's connection stalled while heartbeats still arrived. Every commit, miss and Latest read on the leaf failed for as long as the stall lasted.
- **Cause:** The health of a link depended only on its input. The comparison of parents uses other connections.
- **Fix:** A request whose receipt is unconfirmed for 500 ms is followed by a read without keys on the same link. If that has no reply for 2 s, the broker replaces the parent, or closes the leader link or bulk link. A timeout on the requests themselves was rejected: they wait for the store, so a slow store would move every broker.
- **Cost:** One probe after a request that takes over 500 ms, unless a later one is answered. Behind a request above 2 KiB the timeout is 15 s, because a parent that receives many large commits may wait for memory before it reads that request.
- **Tests:** `TestBrokerLeavesParentThatReceivesNoRequests` and `TestCommitLeavesLeaderLinkThatReceivesNoRequests`. `TestSlowStoreAndLongPollsChangeNoParent`, `TestSlowUploadKeepsItsLink` and `TestParentGetsMoreTimeForAFrameThatNeedsInputBudget` check that working links stay.
