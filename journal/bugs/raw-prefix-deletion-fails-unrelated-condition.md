# Deleting a raw prefix failed conditions on keys outside it

- **Found by:** a model testing the Redis gateway. A model that read the same code suspected the stall.
- **Symptom:** after a deletion of the raw prefix `tmp`, `WATCH` and `IfUnchangedSince` of every absent key failed. And 30,000 such conditions on keys of 1,000 slashes delayed another client's commit by 1.7 s, against 48 ms with letters.
- **Cause:** a prefix deletion was recorded as the hash of its directory, and a condition looked up every directory of its key.
- **Fix:** from feature level 5, a record has the hash of the exact prefix, and its length. A condition looks up only the lengths that were deleted after its version.
- **Cost:** the rise to level 5 discards the older records, so a condition on an absent key that spans both a deletion and the rise fails once. A user who first deletes prefixes of 1,000 lengths can still make such a commit slow.
- **Tests:** `TestUnchangedSinceSeesExactlyThePrefixDeletionsOfItsKey`, `TestUnchangedSinceSeesDeletionBeforeLevelAccounting`.
