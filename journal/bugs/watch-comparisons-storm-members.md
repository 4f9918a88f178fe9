# Each watcher fetched a large change from a member

- **Found by:** a model testing watches at scale.
- **Symptom:** For a change of 1 MiB, the members sent 173 MiB to 200 watchers, and 2 MiB to as many listings.
- **Cause:** Brokers forwarded each request that no feed covered, and each later page, by itself. A feed also refused a watcher that was more than 256 KiB behind.
- **Fix:** Equal requests share one call at each broker, and its reply for 2 s. A feed answers a lagging watcher with as many versions as fit, unless the same keys recur. Concurrent pins of one version also share a request.
- **Cost:** Up to 2.5 MiB of a leaf's request memory, and 16 MiB of a relay's. A lagging watcher may get several batches instead of one.
- **Tests:** `TestWatchersShareThePagesOfALargeCommit` and `TestFeedAnswersALaggingWatcherInSeveralReplies`.
