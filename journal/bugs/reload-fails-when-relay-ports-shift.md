# A relay dropped a denial while its new port was in use

- **Found by:** a model testing the removal of a broker.
- **Symptom:** a relay whose new port was still its neighbor's logged `reload failed`, and accepted the denied certificate.
- **Cause:** a failed bind aborted the reload.
- **Fix:** a reload applies the files first, then releases the old address, and retries the new one in the background.
- **Cost:** until the new address is free, the relay logs an error each minute, and new children use other parents.
- **Tests:** `TestRelayAppliesDenialWhileItsAddressIsInUse`.
