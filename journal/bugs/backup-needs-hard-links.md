# A backup failed at its end on a file system without hard links

- **Found by:** a model reading the command. It was reproduced by injecting `EPERM` into `linkat`.
- **Symptom:** `backup` transferred the whole store, exited with 2 and deleted the file.
- **Cause:** it published the file with a hard link, so as to replace no other.
- **Fix:** it renames with `RENAME_NOREPLACE`, and falls back to a link. A file system with neither is refused before the transfer.
- **Cost:** one empty temporary file.
- **Tests:** `TestBackupFailsBeforeItsTransferIfFilesCannotBeMoved`, `TestBackupKeepsFileThatAppearsDuringItsTransfer`.
