# `restore` hangs for its whole timeout if one member stalls while it writes

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault. One of three members is paused after "Every member has verified the backup". A hung disk should act alike, and the window grows with the backup.
- **Symptom:** the new store accepts commits, and the command prints nothing further. It exits with 3 only at `--timeout`, by default one hour (observed with 40 s). Meanwhile `cluster.toml` lacks `store_generation`.
- **Cause:** `restoreUpload.commit` (internal/client/adminclient/restore.go:156) disables the stall timeout, and waits for every member's reply before it asks whether the store serves.
- **Fix:** The command polls the store while the members write. Once it serves, the others get 5 s, and are then named in a warning. A member that fails at this step no longer fails the command, unless no majority remains.
- **Test:** the scenario of this name, and `TestRestoreCommitNeedsOnlyMajority`.
- **Cost:** a slower member may still be writing when the command returns.
