# `dev` refused the directory of an interrupted first start

- **Found by:** a model following the README, with Ctrl-C in the first 120 ms.
- **Cause:** the pending cluster file and the credentials stayed, and a new cluster never overwrites those.
- **Fix:** the next start moves them, and the data directories, to `incomplete-*`. Deleting could lose the existing data that had made the bootstrap fail.
- **Failed attempt:** removing the files when the bootstrap fails. The signal ends the process before that.
- **Limit:** a kill in the few milliseconds between the creation of `credentials/` and of the pending file still leaves a directory that `dev` refuses, with a message that names it.
- **Test:** `TestStartSucceedsAfterFailedBootstrap`.
