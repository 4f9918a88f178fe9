# A session on a full disk read an older snapshot

- **Found by:** a model testing the command line.
- **Symptom:** a `txn` saw a deletion and could not save its token. The next `get`, on a lagging broker, printed the deleted value with status 0.
- **Cause:** the second command had no new token to save, so it never noticed the full disk.
- **Fix:** the check of the session's directory now writes a byte there, so every command fails before it reads or writes.
- **Cost:** one temporary file, without a sync, for each command with a session file.
- **Limit:** if the disk fills during a command and has space again before the next, only the first command's message shows that the token was lost. It had nowhere to record that.
- **Test:** `TestCommandIsRefusedIfSessionCannotBeSaved`.
