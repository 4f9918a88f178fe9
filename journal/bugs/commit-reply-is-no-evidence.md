# A rollback of a commit that a running broker has acknowledged goes unnoticed if its announcement was late

- **Found by:** a model testing the fixes of release 0.10.0.
- **Trigger:** b2 gets announcements late. It acknowledges a put, and is paused. All members lose power and that last write, as disks with a volatile cache do. Another broker commits once before b2 reconnects.
- **Symptom:** It continues under its ID. On b2, a read with the put's token returns the old value.
- **Cause:** `wire.Evidence.NewestVersion` has no timeline. internal/server/evidence.go:83 compares timelines only at `Head.Version`, which the rollback has kept, and the store has reached `NewestVersion` again.
- **Fix:** each reply to a commit has the timeline of its version, which a parent sends once for each change of leader. The broker's evidence includes the last such pair. See [broker-evidence.md](../broker-evidence.md).
- **Test:** `TestReplyToCommitIsEvidenceAgainstHistoryThatReachesItsVersion`, and the scenario of this name.
