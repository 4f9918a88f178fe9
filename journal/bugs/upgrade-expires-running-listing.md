# A rolling upgrade from 0.3.0 ended a running listing

- **Found by:** a model testing upgrades.
- **Symptom:** A listing got `ErrSnapshotExpired` when the member with its pin restarted.
- **Cause:** Members shared pins only from feature level 3, even if both ran a release that has the frames.
- **Fix:** Below level 3, a member with pins queries each peer's supported level, and reports to those that have level 3. A member of release 0.3.0 still neither shares nor adopts pins.
- **Cost:** One status query for each control connection, below level 3.
- **Tests:** `TestUpgradedMembersSharePinsBeforeTheLevelRises`.

## Still open: all upgraded members restart

The member of 0.3.0 would have to hold the pin, and serve its nodes. An upgraded member can dial its store service and send `Pin`, but that
release refuses `Fetch` from every role except brokers, so a restarted member cannot forward reads to it. That attempt ended there.
What remains is for brokers to search all members for each expired pin, or for a member to rebuild the tree from a comparison. Neither was built.
The error is truthful, because no member has the snapshot, and the documented upgrade restarts each member once.
