# A trial restore of which nothing has a record stops the live store

- **Found by:** models testing restores on real processes. It is what two fixes have left.
- **Symptom:** Two machines of a trial are emptied, rebooted and added to the live store, after `stores.log` was lost. The third starts with its trial directory, and both stop.
- **Cause:** The trial's lineage has the live store as replaced, and its member list has both names. Only a record made by `member add` shows that they moved the other way.
  There is none if the command finds no trace of the trial, or runs below feature level 6. It does not match a trial that was force-recovered twice since.
- **Test:** `test/scenarios/cases/unrecorded-trial-stops-live-store.py`.

## Attempts

| Change | Result |
|---|---|
| [`member add` records the known stores](leftover-trial-member-stops-live-store.md) | Released. It needs a source that knows the trial |
| [The record also matches a forced store's origin](forced-trial-stops-added-members.md) | Released. A lineage has only one origin |

## What is left

Without the record, the two members see what they would if a real restore had followed their addition, and they had booted from their old disks.
In that history they must stop, or they acknowledge commits that are lost. Stopping wrongly costs only availability. These were rejected on review, and not built:

| Option | Why not |
|---|---|
| Believe only a store with a current leader | Two old disks would revive a replaced store, because its successor then has no majority |
| A member with an intact witness ignores the report | A restore can give its name to a new machine, and leave its witness intact |
| Compare the time of the addition with the trial's first version | A wrong clock would turn a stop into lost commits, and no release sends that version in a ping |
| Keep every origin in the lineage | It covers only repeated forced recoveries of a trial, and changes pings that omitted machines of earlier releases must parse |
| A flag of `restore` that marks a trial | It helps only an operator who uses it, as emptying the trial's directories does |
- **Fix:** [store-generations.md](../store-generations.md).
