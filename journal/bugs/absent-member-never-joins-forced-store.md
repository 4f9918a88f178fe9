# A member that missed a forced recovery never joined

- **Found by:** a model testing recovery and restores.
- **Symptom:** After a membership change in the new store, the returning member stayed in the old one, and `status` counted it as a follower.
- **Cause:** It needed a majority of its old voters in the new store. `status` passed on a peer's role without comparing stores.
- **Fix:** One announcement of a successor that has elected a leader and lists the member is enough to join. `status` shows a member of another store as `recovering`, with that store's ID.
- **Cost:** None.
- **Tests:** `TestAbsentMemberJoinsForcedStoreWithOtherVoters`, and `TestForcedRecoveryDoesNotResumeStoreFromBeforeRestore` for `status`.
