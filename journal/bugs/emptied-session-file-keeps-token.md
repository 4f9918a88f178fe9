# An emptied session file kept its token

- **Found by:** a model testing release 0.10.0.
- **Symptom:** after a save that got no lock, the file was replaced by an empty one. Each command on another store then failed with "wrong store".
- **Cause:** `loadSessionFile` removes `FILE.unsaved` only if the file is absent, and merges its tokens into an empty one.
- **Fix:** an empty file takes those tokens only if it is older than `FILE.unsaved`, as it is when its first save failed. `FILE.unsaved` is not removed, since another command may be about to save an older token.
- **Cost:** two `stat` calls for an empty file.
- **Test:** `TestSaveWithoutLockLeavesNoOlderToken`, and the scenario `emptied-session-file-keeps-token`.
