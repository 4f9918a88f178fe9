# A lease ID from before a new bootstrap revoked another holder's lease

- **Found by:** a model testing [the fix for restores](used-session-lease-id-crosses-restore.md).
- **Symptom:** A program read a key of the new store, revoked the ID of an old lease, and deleted another holder's keys.
- **Cause:** An ID is a version, and every bootstrapped store started at version 0.
- **Fix:** From feature level 6, a bootstrapped store needs the [start command](lease-id-crosses-forced-recovery.md) too. A restore marks its store as started.
  A leader raises the level only once it serves, since that entry starts the store without a jump.
  The first version is a multiple of 1,000, from which the history checkers infer it, so they still notice a gap before the first commit.
- **Rejected:** IDs that differ from versions break the documented `Token.version`, and released clients. A first version from the store ID needs no clock,
  but loses the order of fencing tokens. Version 0 for `dev` alone would keep the bug there, and test versions of another size than production has.
- **Cost:** A new store serves one tick and one commit later. Its versions take 8 bytes as varints. It relies on the first leader's clock.
- **Limit:** A forced recovery of a log that never reached level 5 continued its versions until [a later fix](lease-id-crosses-forced-recovery-of-old-store.md).
- **Test:** `TestNewBootstrapReusesNoVersion`.
