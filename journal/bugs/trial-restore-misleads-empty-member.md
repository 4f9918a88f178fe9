# A trial restore could keep an empty member from following its store

- **Found by:** a model reading the code. It was not reproduced on real processes.
- **Symptom:** An empty member ignored its store's membership while a spare announced a restore of that store.
- **Cause:** `storeHints.isReplaced` believed any sender.
- **Fix:** It believes only a voter of that store, or a store that lists the member, as [running members do](trial-restore-stops-production-store.md).
- **Cost:** None.
- **Tests:** `TestOnlyVoterOrOwnStoreRulesOutHint`.
