# A grant disabled the check of `ROOTCAST_LEASE`

- **Found by:** a model testing the clients' fixes.
- **Symptom:** after a restore, a C or Python program with a lease of its own attached a key to another holder's lease.
- **Cause:** the client skipped the check after any grant.
- **Fix:** it skips the check only if another store granted that very ID to it.
- **Cost:** none.
- **Tests:** `test_inherited_lease_names_its_store`, `TestInheritedLeaseNamesItsStore`.
