# A broker that knew the newer membership committed to a second leader

- **Found by:** a model testing recovery and restores.
- **Symptom:** Two replaced voters and an old image of the third elected a leader. A broker that had saved membership version 10 committed to it.
- **Cause:** A broker ignored an older roster of its own store, and kept that parent.
- **Fix:** The roster's version is part of a broker's evidence. A member that still lacks it after a `ReadIndex` stops, with all members that lack it too. See [brokers as evidence](../broker-evidence.md).
- **Cost:** A broker's commits wait for one `ReadIndex` on a parent that has not applied a membership change.
- **Tests:** `TestSavedRosterIsEvidence` and `TestMissingMembershipStopsOnlyMemberThatHasConfirmedIndex`.
