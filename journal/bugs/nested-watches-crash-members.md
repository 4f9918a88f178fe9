# One prefix deletion under nested watches crashed the members

- **Found by:** a model testing the limits of release 0.9.0.
- **Symptom:** A restricted user watched 1,000 nested prefixes of 4 MB of keys, and deleted them. Members with 3 GiB ran out of memory.
- **Cause:** One callback copied up to 4,097 deleted keys for each affected feed before it processed any. It then built every watcher's reply.
- **Fix:** A batch of events collects a fixed amount of changes, and further large replies wait in a fair queue, also on brokers. See [bounded callbacks](../bounded-callbacks.md).
- **Tests:** `TestNestedWatchesDoNotMultiplyOneCallback`, `TestLargeRepliesWaitForTheirConnection`, `TestFeedIndexMatchesModel`, and for listings `TestSmallListingPassesLargeOnesOfItsBatch`.
