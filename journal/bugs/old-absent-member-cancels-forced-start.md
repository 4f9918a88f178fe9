# A returning member of an earlier release made a forced store reuse lease IDs

- **Found by:** a model testing c593473, of which it is a regression.
- **Symptom:** The founders of a store below level 5 rebooted before their election, while a paused member of an earlier release resumed. In 7 of 16 attempts, a lost lease's ID was granted again.
- **Cause:** That member served as soon as it had the leader's empty entry. The founders took that for [a downgrade](downgraded-forced-store-stalls-upgrade.md), and dropped the start command.
- **Fix:** That part of c593473 is undone, with its test. What a peer serves no longer affects the command.
- **Test:** `TestForcedUpgradeStartsBesideServingPeer`. On real processes, 14 of 14 attempts then passed.
