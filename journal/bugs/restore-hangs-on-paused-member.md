# `restore` hangs for its whole timeout if one member stalls while it writes

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault. One of three members is paused after "Every member has verified the backup". A hung disk should act alike, and the window grows with the backup.
- **Symptom:** the new store accepts commits, and the command prints nothing further. It exits with 3 only at `--timeout`, by default one hour (observed with 40 s). Meanwhile `cluster.toml` lacks `store_generation`.
- **Cause:** `restoreUpload.commit` (internal/client/adminclient/restore.go:156) disables the stall timeout, and waits for every member's reply before it asks whether the store serves.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
