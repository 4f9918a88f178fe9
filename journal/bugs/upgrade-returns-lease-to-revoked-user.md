# After an upgrade from 0.3.0, a revoked user's lease deleted the next user's write

- **Found by:** a model testing upgrades.
- **Symptom:** A user lost its grant under 0.3.0. After the upgrade, another user appended to its leased key, and the first user's revocation of the lease deleted that.
- **Cause:** [An earlier fix](upgrade-ends-lease-with-key-of-root.md) marked such a key as root's, so no write detached it.
- **Fix:** The rise marks its writer as unknown. That does not end the lease, and any later write detaches the key.
- **Cost:** If root did attach the key, an add or append now detaches it too, as in release 0.5.0.
- **Test:** `TestLifetimeFromBeforeAnUpgradeDeletesNoWriteOfTheNextUser`.
