# A new Go session refused the ID of `ROOTCAST_LEASE`

- **Found by:** a model testing the clients' fixes.
- **Symptom:** `ErrInvalidArgument` under `lease run`, and for a lease that the same client had resumed.
- **Cause:** only the C client read the variable, and neither client recorded the store of a resumed lease.
- **Fix:** both do both.
- **Cost:** none.
- **Tests:** `TestInheritedLeaseNamesItsStore`, `TestResumedLeaseNamesItsStore`, `test_resumed_lease_names_its_store`.
