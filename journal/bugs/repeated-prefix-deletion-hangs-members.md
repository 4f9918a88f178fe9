# Repeated prefix deletions hung the members' serving loops

- **Found by:** a model testing the limits of release 0.9.0.
- **Symptom:** A user with 10,000 watches committed 100,000 deletions of their prefix. Another user's calls failed, and its lease ended.
- **Cause:** Each repetition of the prefix visited every feed under it, whether or not that had a key.
- **Fix:** Only the outermost prefixes that had keys count, and a feed is visited once, and only if one of its keys changed. See [bounded callbacks](../bounded-callbacks.md).
- **Tests:** `TestRepeatedPrefixDeletionVisitsEachWatchOnce`, `TestFeedIndexMatchesModel`.
