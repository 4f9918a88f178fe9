# A forced recovery counts two voters of a refused replacement as one

- **Found by:** a model as tester.
- **Symptom.** kv3 fails while kv4 is to replace kv1. The leader refuses that for kv4's memory, and kv4 later replaces kv3, after that command's timeout.
  With kv3 and an empty kv2, `force-recover` exits with 0 while kv1 and kv4 serve behind a partition, and their confirmed writes are lost.
- **Cause.** `countSilentPairs` gives a voter and its successor in the old log one vote, unless either was removed or denied. A [refusal](refused-replacement-stays-recorded.md) ends the pair without either.
  So does a completed replacement whose command was interrupted, if the old member then replaces another voter.
- **Fix.** A pair counts once only if a majority of the log's voters report it from their own disks. Whatever ends it is a change of the membership, so one of any majority has it.
  Deleting the rule would bring back [an earlier bug](force-recover-counts-unstarted-successor.md). The command's record is no proof, since an interrupted command never sees the refusal.
- **Cost.** With one disk left of three, an absent successor needs an empty member at its address, as in release 0.9.0.
- **Limit.** A second voter whose disk is put back to a copy from between the record and its end restores that majority. The reports are then those of the earlier bug, which must be accepted. This follows from the rule, and was not run.
- **Test:** `TestForceRecoverRefusesBesideSilentMajority`, which now has refusals, and the scenario of this name.
