# A forced recovery of a trial restore stopped its former machines

- **Found by:** a model testing [the record of `member add`](leftover-trial-member-stops-live-store.md).
- **Symptom:** Two machines of a trial were added to the live store. The rest of the trial was force-recovered, and both stopped.
- **Cause:** The forced store inherited the trial's member list under an ID that the additions had not recorded.
- **Fix:** A member also ignores the list of a store whose log continues a recorded one. A voter that holds the forced store still counts, because it has moved after its addition.
- **Rejected:** Comparing the whole lineage. A forced recovery of the live store records the trial too, and its list must count.
- **Cost:** None.
- **Still open:** A lineage names only the direct origin, so a second forced recovery of the trial is not recognized.
- **Test:** `TestForcedTrialDoesNotRuleOutStoreOfAddedMember`.
