# A store that was downgraded after an interrupted forced recovery stalls in its next upgrade

- **Found by:** a model testing [the forced upgrade](lease-id-crosses-forced-recovery-of-old-store.md), of which it is a regression. No release has it.
- **Symptom:** The founders were killed before their election, and release 0.3.0 then served the store. In a rolling upgrade, members stayed `recovering`, and then the versions had a gap.
- **Cause:** The generation still said that the start command was due, although the store had served.
- **Failed attempt (c593473):** The members first asked their peers, and dropped the start command if one already served without it.
- **Why it was undone:** [A returning member could then cancel the command](old-absent-member-cancels-forced-start.md) without any downgrade, and lost lease IDs recurred. That can delete keys, which this bug cannot.
- **Tests:** The cases `downgraded-forced-store-stalls-upgrade` and `downgraded-forced-store-skips-versions` now check the refusal.

## Rejected on review

| Option | Why not |
|---|---|
| Look for an earlier release's entries in the log | An idle leader's entry equals that of a leader that crashed before the start command, and a checkpoint keeps neither |
| Clear the mark on disk | Without a lineage, every release discards its log beside a majority with a higher generation, even in the same store |
| A format that earlier releases refuse | Release 0.7.0 reads every existing one, so it needs a new format |
- **Fix:** [oldest-release.md](../oldest-release.md).
