# A lock whose key was written again had two holders

- **Found by:** a model testing release 0.10.0.
- **Symptom:** a holder put its name in its lock's key, and its grant then became read-only. The lock passed on while the holder's lease stayed valid.
- **Cause:** [`isLockKey`](read-only-grant-gives-lock-two-holders.md) compares a key's name with its current version, which each write changes.
- **Fix:** the name may have any earlier version, and the suffix of a commit's later keys.
- **Test:** `TestLeaseIsNotRenewedWithoutARewrittenOrLaterContender`, and the scenario of this name.
