# Omitted machines of an undone restore stopped the recovered store

- **Found by:** a model that reproduced a lead on real processes.
- **Symptom:** Two voters of a restored store were paused. The third got its old directory back, and was force-recovered with a new machine under one of their names. When they resumed, both stores stopped, in 2 of 2 runs.
- **Cause:** A forced store recorded only the stores of running voters, so the two had no order. The resumed leader had a live link to the old machine, refused the new one as a duplicate, and reported that it served.
- **Fix:** `force-recover` records the [same stores as a restore](bug-unlogged-store-stops-restored-store.md), up to 16. They count as replaced once the new store has elected a leader. A sole voter records none, because every reboot needs the command.
- **Cost:** One request to each running member, which must answer it or be stopped. An absent member of such a store now joins the forced one if it has the same Raft ID there, and moves its log to `quarantine-N/`. The model checker does not cover the added stores.
- **Test:** `TestMemberThatMissedUndoOfRestoreJoins` and `TestOnlySeveralVotersReplaceEarlierStores`.
