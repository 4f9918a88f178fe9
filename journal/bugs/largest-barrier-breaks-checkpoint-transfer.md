# The largest barrier broke backups and checkpoint transfers

- **Found by:** a model testing the documented limits.
- **Symptom:** after a round of 4,194,304 ranks, `backup` failed, and an emptied member never caught up.
- **Cause:** all callers of a round, or of a hold, were one checkpoint record, which passed the largest frame.
- **Fix:** from feature level 5, a record has at most 65,536 callers, and further ones precede it in records of their own.
- **Cost:** one more copy of the callers during an import.
- **Test:** `TestCheckpointRecordsOfLargeBarriersAreBounded`.
