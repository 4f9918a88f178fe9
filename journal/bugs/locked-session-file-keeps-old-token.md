# A session reads older than its write after a save timed out on the file's lock

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** Another process holds `FILE.lock` for over 30 s. `put` exits with 3, and says that it succeeded. The session's next read, at a lagging broker, returns the earlier value.
- **Cause:** `save` discards the old token only after a failed write, which it never reaches without the lock (internal/cli/sessionfile.go).
- **Fix:** a save that cannot lock or read the file appends its token to `FILE.unsaved`, and every reader merges those tokens. Emptying the file without the lock was rejected, because the holder may then write an older token. Waiting without a limit would ignore `--timeout`.
- **Cost and limits:** one `lstat` for each load and save. `FILE.unsaved` stays until the session file is deleted. If it cannot be written either, the session file is left corrupt.
- **Test:** `TestSaveWithoutLockLeavesNoOlderToken` in internal/cli, and the scenario of this name.
