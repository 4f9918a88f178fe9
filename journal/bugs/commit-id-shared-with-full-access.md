# A restricted user and root shared deduplication records

- **Found by:** a model reading the deduplication table, and testing it with chosen commit IDs.
- **Symptom:** a user who reused the ID of root's commit received its sum, and root's commit with an ID that the user had taken was confirmed and not applied.
- **Cause:** user 0 matched every user, because a broker that the client's user owns forwards an attempt without a user.
- **Fix:** from feature level 5 a record has a hash of the body without its user, and matches across users only if that is equal. The hash is XXH3, so it does not
  stop a user who knows both the ID and the whole body of root's commit.
- **Cost:** one hash of each commit, and 9 bytes in each record.
- **Test:** `TestCommitIDMatchesAcrossUsersOnlyWithTheSameBody`.
