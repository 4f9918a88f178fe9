# A forced recovery of an older trial restore replaced the live store

- **Found by:** a model testing [a fix of the order of stores](omitted-majority-stops-forced-store.md) on real processes. No release had the bug.
- **Symptom:** The live store was restored onto a minority of a trial's machines. The rest of the trial was force-recovered. Those machines then stopped, or quarantined their logs and joined the trial.
- **Cause:** 92b758b recorded every known store as replaced by a forced recovery, including stores that had replaced the continued one. The forced store inherits its member list, so it named voters of the live store.
- **Fix:** That part of 92b758b is undone. `member add` keeps its query for stores.
- **Rejected:** Omitting the stores that are later than the continued one. An undone restore is such a store too: in both cases, absent members hold a restore that replaced the forced log.
- **Cost:** The earlier bug is open again. It stops members, but quarantines no log.
- **Restore:** On review, it does not have this bug. A trial records the live store as replaced, as the source of its backup or from the [other sources](unlogged-store-stops-restored-store.md). But every member that it lists must be running and empty, so none is an absent voter of the live store.
- **Test:** `TestForcedRecoveryDoesNotReplaceLaterStore`. The tests of the undone behavior, `TestMemberThatMissedUndoOfRestoreJoins` and `TestOnlySeveralVotersReplaceEarlierStores`, are deleted.
