# The restore of an older backup left the replaced store serving

- **Found by:** a model testing recovery and restores.
- **Symptom:** The backup predated a forced recovery. Two omitted members resumed, reached a restored member, and went on acknowledging commits.
- **Cause:** A restored store records only its backup's store. The running store had another ID, so its members did not take the announcement for a replacement.
- **Fix:** A member stops if a voter of its own store serves, with a leader, a store that came from a restore or a forced recovery and does not include it. Exceptions are a store that its own has replaced, and one that a sole voter forced from such a store. The voter says that it serves in `FrameServing`, just before it closes the connection.
- **Rejected:** Stopping at any announcement of such a store: a voter that returns with the disk of an earlier restore would stop a healthy store. Recording the running store at the restore: the restored members are empty, and the others may be paused.
- **Cost:** One more frame type. Omitted members of release 0.5.0 or earlier behave as before, and so do those that reach none of their voters in the new store.
- **Tests:** `TestOmittedMembersStopAfterRestoreOfOtherStoresBackup`, `TestVoterWithDiskOfEarlierRestoreDoesNotStopStore` and `TestServingVoterStopsOnlyStoreThatItMayHaveReplaced`.
