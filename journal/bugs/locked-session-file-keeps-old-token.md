# A session reads older than its write after a save timed out on the file's lock

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** Another process holds `FILE.lock` for over 30 s. `put` exits with 3, and says that it succeeded. The session's next read, at a lagging broker, returns the earlier value.
- **Cause:** `save` discards the old token only after a failed write, which it never reaches without the lock (internal/cli/sessionfile.go).
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
