# An open SCAN cursor was refused

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a slow scan got `ERR cursor ... is unknown` after 4,096 other scans had ended. So did a saved cursor, two pages later.
- **Cause:** a cursor was deleted when its successor was used. The last page has no successor, so each completed scan left an entry, and the table evicted its oldest.
- **Fix:** a cursor whose page was returned moves to a separate queue of used cursors. It stays valid there, and displaces no open cursor.
- **Cost:** up to 2 MiB for used cursors.
- **Test:** `TestRedisCursorsOutlastCompletedScans` in test/e2e.
