# A lock whose grant became read-only had two holders

- **Found by:** a model testing release 0.10.0.
- **Symptom:** the lock's key expired while the lease went on with a key of another grant. The program ran until a watch reported the deletion, so a delay of its broker let it overlap the next holder.
- **Cause:** `checkLockKey` takes a successful read as proof that the renewal extended the key, which needs a read-write grant.
- **Fix:** none yet.
- **Test:** the scenario `read-only-grant-gives-lock-two-holders`.
