# Omitted machines of an undone restore stopped the recovered store

- **Found by:** a model that reproduced a lead on real processes.
- **Symptom:** Two voters of a restored store were paused. The third got its old directory back, and was force-recovered with a new machine under one of their names. When they resumed, both stores stopped, in 2 of 2 runs.
- **Cause:** A forced store recorded only the stores of running voters, so the two had no order. The resumed leader had a live link to the old machine, refused the new one as a duplicate, and reported that it served.
- **Failed attempt:** In 92b758b, `force-recover` recorded the [same stores as a restore](unlogged-store-stops-restored-store.md). That fixed this case, but [let a forced trial replace the live store](forced-trial-replaces-live-store.md), and was undone.
- **Test:** `test/scenarios/cases/omitted-majority-stops-forced-store.py`. It is a race, and failed in 5 of 7 runs after the revert.

## What is left

These were rejected on review, and not built:

| Option | Why not |
|---|---|
| The operator names the store that the command undoes | It helps only one who knows to, and who could stop the omitted machines instead |
| A member reports that it serves only with recent contact to a majority | The two resumed voters are a majority |
| The forced store ignores the stores that existed before it, without replacing them | The operator may have forced a store that one of them had rightly replaced, and both could then acknowledge commits |
| Replace only the stores that a founder's witness directory lists | This would cover the script and spare the forced trial, but not the script's `--reboot`. A founder that had passed through the live store would again make its members quarantine their logs |
- **Fix:** [store-generations.md](../store-generations.md).
