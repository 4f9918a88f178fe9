# A session read older than its put after its disk was briefly full

- **Found by:** a model testing release 0.9.0.
- **Symptom:** the put exited with 3, and the next `get` printed the older value.
- **Cause:** a failed save left the old token in the file.
- **Fix:** the save overwrites the file in place, under its lock, which needs no new block. If that fails too, it empties the file, so that the next read is at Latest. A file with barrier rounds is left corrupt, because a new session would join the wrong round.
- **Cost and limits:** A save that cannot get the file's lock needed [another fix](locked-session-file-keeps-old-token.md).
- **Test:** `TestSaveOnFullDiskLeavesNoOlderToken` in internal/cli.
