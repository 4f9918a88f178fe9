# A member that missed two forced recoveries of a store below feature level 4 never joined

- **Found by:** a model testing [the forced upgrade](lease-id-crosses-forced-recovery-of-old-store.md), of which it is a regression. No release has it.
- **Symptom:** The upgraded member stayed `recovering` in the original store until its disk was emptied.
- **Cause:** The first forced store has no lineage, but rises to level 6. So the second has a lineage, which lacks the original store. Only two stores without a lineage were ordered by their generations.
- **Fix:** Generations also decide for a member below level 4 without a lineage, if the other generation shows a later forced upgrade.
  As before, a majority of the member's voters must hold that store, and its log moves to the quarantine directory.
- **Cost:** None. Release 0.7.0 ordered such stores in the same way.
- **Rejected on review:** A lineage in the first forced store. Releases 0.3.0 and 0.4.0 cannot parse it, in pings or in a data directory after a downgrade.
- **Test:** `TestAbsentMemberOfInitialLevelJoinsAfterTwoForcedRecoveries`.
