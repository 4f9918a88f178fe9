# A bind-mounted session file was never saved

- **Found by:** a model testing the command line.
- **Symptom:** `put` committed and exited with 3. So did each `get` that had a newer token to save.
- **Cause:** a save renames a new file over the old one, which fails with `EBUSY` on a mount point. The check before the command covered only the directory.
  The file thus kept its old token, with which a lagging broker may answer, as on [a full disk](full-disk-session-reads-older.md). That read was not reproduced.
- **Fix:** the check refuses a mount point, before the command reads or writes. Writing in place was rejected, because a crash could leave a partial file.
- **Cost:** one `statx` for each command with a session file. Before Linux 5.8 it lacks the attribute, and the behaviour is unchanged.
- **Test:** `TestBindMountedSessionFileIsRejected`, which needs a mount namespace.
