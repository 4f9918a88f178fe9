# An absent member of an earlier release neither joins a forced store nor exits

- **Found by:** a model testing [the forced upgrade](lease-id-crosses-forced-recovery-of-old-store.md), of which it is a regression. That fix stays, because the bug that it fixed deleted keys.
- **Symptom:** Once any member has recovered in the forced store, a returning member of release 0.3.0, 0.4.0 or 0.5.0 logs `malformed encoding` indefinitely. No member named the levels.
- **Cause:** It cannot parse an answer with `State.Recoveries`, so it never receives the checkpoint that it would refuse.
  [The report of such a member](old-empty-member-reports-malformed-frames.md) required an empty disk.
- **Partial fix:** Serving members report it with both levels, whatever its disk holds. The released binary still does not exit.
- **Rejected on review:** Omitting the recoveries for that member would let it hold a term without them, and vote for a superseded process. Not recording them in such a store would give up that protection for all members.
- **Tests:** `TestAbsentMemberOfEarlierReleaseIsReportedAfterForcedUpgrade`. The case `old-absent-member-never-exits` now checks the refusal.
- **Fix:** [oldest-release.md](../oldest-release.md).
