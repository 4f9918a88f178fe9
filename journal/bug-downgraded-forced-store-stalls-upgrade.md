# A store that was downgraded after an interrupted forced recovery stalled in its next upgrade

- **Found by:** a model testing [the forced upgrade](bug-lease-id-crosses-forced-recovery-of-old-store.md), of which it is a regression. No release has it.
- **Symptom:** The founders were killed before their election, and release 0.3.0 then served the store. In a rolling upgrade, members stayed `recovering`, and then the versions had a gap.
- **Cause:** The generation still said that the start command was due, although the store had served.
- **Fix:** In such a store, a member that knows a leader asks its peers for their status, and the leader proposes the command only afterwards.
  If a peer serves a version that the member has applied without the command, the member serves too, and the level rises as in any upgrade.
- **Cost:** One status query before a forced upgrade serves, which takes 0.5 s beside a paused member. A store that an earlier release has served can reuse lost lease IDs, as in that release.
- **Test:** `TestDowngradedForcedStoreKeepsVersionsDuringUpgrade`.
- **Still open:** If no member serves, as when all are upgraded at once, the versions still skip. The case `downgraded-forced-store-skips-versions` is expected to fail.

## Rejected on review

| Option | Why not |
|---|---|
| Look for an earlier release's entries in the log | An idle leader's entry equals that of a leader that crashed before the start command, and a checkpoint keeps neither |
| Clear the mark on disk | Without a lineage, every release discards its log beside a majority with a higher generation, even in the same store |
| A format that earlier releases refuse | Release 0.7.0 reads every existing one, so it needs a new format |
