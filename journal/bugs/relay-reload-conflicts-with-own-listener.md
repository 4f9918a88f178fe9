# A relay could not reload once its address had another form

- **Found by:** a model testing reloads.
- **Symptom:** after `host` changed from an IP address to a name, every reload failed, and a denied broker kept committing.
- **Cause:** the relay bound the new address while it held the port, and a failed bind aborted the reload.
- **Fix:** a reload applies the files first, then releases the old address, and retries the new one in the background.
- **Cost:** until the new address is free, the relay logs an error each minute, and new children use other parents.
- **Tests:** `TestRelayListenerRebindsItsOwnPort`.
