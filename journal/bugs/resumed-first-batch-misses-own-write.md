# A resumed first batch lacked the session's own write

- **Found by:** a model testing [resumable batches](short-read-batch-never-delivers.md), which caused it. No release had the bug.
- **Cause:** the batch had the freshness of the call that began it.
- **Fix:** the call that completes it merges later changes until its own freshness holds. A restart would never end for a consumer that writes between its calls.
- **Cost:** one more request for each such call at Latest or with a maximum staleness, and one for the changes.
- **Failed attempt:** an ordinary watch request for those changes. A second model showed that it waits up to 30 s if the broker's feed of the target has none. The request now names its last version.
- **Test:** `test_resumed_first_batch_is_fresh` and `test_resumed_first_batch_needs_no_change` in clients/tests.
