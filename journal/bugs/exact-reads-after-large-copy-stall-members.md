# Exact reads after a large copy stalled the members

- **Found by:** a model testing the limits of release 0.9.0.
- **Symptom:** A user read 100 exact versions a second that shared a batch with a copy of 100,000 keys. Another user's calls failed after 5 s, and its lease ended.
- **Cause:** Each read repeated the batch from its start, on a serving loop. So did a watch or a fetch of such a version.
- **Fix:** A worker computes the version, for each user in turn, from the nearest computed one. The other user's longest call then took 780 ms.
  A watch's pins are now transient, so they displace no adopted pin. See [bounded callbacks](../bounded-callbacks.md).
- **Tests:** `TestReplaysRunOffTheLoopForEachUserInTurn`, `TestReadsAfterLargeCopyShareItsReplay`.
