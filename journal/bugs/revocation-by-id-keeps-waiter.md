# A lease that was revoked by its ID stayed valid in the same process

- **Found by:** a model testing release 0.10.0.
- **Symptom:** after `revoke_lease(id)`, the `Lease` passed its check and its lock call kept waiting, for up to a third of the TTL.
- **Cause:** a lease learned of its end only from a renewal, and a waiter watches only its predecessor.
- **Fix:** a successful revocation ends each `Lease` with that store and ID: those of the client in Go, and of the process in C and Python.
- **Limit:** another holder still learns it at its next renewal. A second watch would double what each waiter costs its broker.
- **Test:** `TestRevocationByIDEndsLeaseAndItsWait` in client, and `test_revocation_by_id_ends_lease_and_its_wait`.
