# `lease run` exited with 75 after its program had run

- **Found by** a model testing session files. Another process held the lock when the command ended.
- **Cause.** The retryable error of the save was joined to the action's error, and selected the exit status.
- **Fix.** The save's error is only quoted. The status is that of the action, or 3 if the action succeeded.
- **Cost and limits.** A success whose session is not saved exits with 3, and no longer with 2.
- **Test.** `TestClientCommands/failed_save` in internal/cli.
