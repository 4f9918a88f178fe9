# An unresponsive mount beside the data directory blocked the recovery commands

- **Found by:** a model testing [the search for earlier stores](unlogged-store-stops-restored-store.md), before its release.
- **Symptom:** With a hung mount at a path that starts with the data directory's, `restore`, `force-recover` and `member add` timed out.
- **Cause:** The search read that path on the member's background worker, without a timeout.
- **Fix:** Another goroutine reads each directory. After 10 s without a completed segment, the member logs the path and continues. A limit on the whole search would drop a long log's store.
- **Cost:** 10 s for each such directory, and one thread until its file system answers. Its store may be missing from the lineage.
- **Test:** `TestMemberIsAddedBesideUnresponsiveDirectory`.
