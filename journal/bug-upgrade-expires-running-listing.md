# A rolling upgrade from 0.3.0 ended a running listing

- **Found by:** a model testing upgrades.
- **Symptom:** A listing got `ErrSnapshotExpired` when the member with its pin restarted.
- **Cause:** Members shared pins only from feature level 3, even if both ran a release that has the frames.
- **Fix:** Below level 3, a member with pins queries each peer's supported level, and reports to those that have level 3. A member of release 0.3.0 still neither shares nor adopts pins.
- **Cost:** One status query for each control connection, below level 3.
- **Tests:** `TestUpgradedMembersSharePinsBeforeTheLevelRises`.
