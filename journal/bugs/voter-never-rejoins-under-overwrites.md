# A voter never rejoined a full store under overwrites

- **Found by:** a model testing the memory limits of release 0.9.0.
- **Symptom:** At 98% of the quota and 200,000 overwrites a second, the leader aborted each transfer over a link of 20 MB/s after 5 to 7 s.
- **Cause:** A shortage of memory aborts a transfer, and the next one ran under the same conditions.
- **Fix:** The next one goes through the leader's disk, and is not aborted. See [spooled transfers](../spooled-transfers.md).
- **Tests:** `TestFollowerReturnsWhileEveryExportRunsShortOfMemory`, `TestShortageAdvancesRequiredExportInSteps`.
