# An upgrade from 0.3.0 ended a lease that held a key of root

- **Found by:** a model testing rolling upgrades.
- **Symptom:** after the rise of the feature level, a user could neither renew nor revoke a lease to which root had attached a key outside the user's grants.
- **Cause:** feature level 2 records no writer of a leased key, so the key counted as one whose grant the user had lost.
- **Fix:** a rise from below level 3 to level 5 marks each such key as written with full access.
- **Cost:** that rise visits every leased key. A user whose grant was revoked under 0.3.0 keeps control of that lease, as it had in that release. A store that has already risen is not repaired.
- **Test:** `TestKeyAttachedWithFullAccessBeforeAnUpgradeNeedsNoGrant`.
