# A slow watcher retried one expired batch forever

**Found by** a model testing the fix of watch-comparisons-storm-members, which caused it. No release has it.

**Symptom.** A watcher that was over 10 s and 256 KiB behind stopped at version 13 of 36, without an error.

**Cause.** A feed's partial reply names an old version, and the client fetches a value above 2 KiB at exactly that version. It had expired, and the retry got the same reply.

**Fix.** A partial reply has no chunked item. Such a watcher gets a comparison with the newest version.

**Test.** `TestFeedNamesNoEarlierVersionForAChunkedValue` (internal/broker).
