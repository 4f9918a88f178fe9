# One user's large results and barriers evict the outcomes that other users' retries need

- **Found by:** a model reading release 0.9.0. It was reproduced in the state machine, and not on processes.
- **Trigger:** a user makes copies whose results name long keys, or completes barriers with long names. Another user then repeats a commit or an arrival whose reply was lost.
- **Symptom:** `ErrOutcomeUnknown`, or a barrier's outcome is forgotten.
- **Cause:** both tables evict in log order, by bytes, whoever has filled them.
- **Fix:** from level 8, a restricted user's large reply and the last outcome of each barrier are kept in a `replicated.Archive`, which evicts from the largest owner. See [shares.md](../shares.md).
- **Test:** `TestLargeResultsOfOneUserEvictNoRecordOfAnother`, `TestBarriersOfOneUserEvictNoLastOutcomeOfAnother`, `TestArchivedOutcomesMatchThoseThatWereNotEvicted`.
- **Cost:** two kinds of checkpoint record, up to 16 MiB more on each member, and about 250 bytes more for each large reply.
