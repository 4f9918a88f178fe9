# A key wait returned a value written after `revoke`

- **Found by:** a model testing grants with a lagging relay.
- **Symptom:** a user's key wait returned a value that was written after its grant had been revoked.
- **Cause:** a relay checks a hedged reply only against its own policy. Its child checked that for reads, but not for key waits.
- **Fix:** both use `isCoveredByPolicy`, and the wait starts again.
- **Cost:** the wait lasts until the relay has caught up.
- **Tests:** `TestKeyWaitAtOutdatedRelayDoesNotBypassARevocation`.
