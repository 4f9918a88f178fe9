# A signal left a backup's temporary file

- **Found by:** a model testing backups.
- **Symptom:** SIGINT or SIGTERM to `backup --data-dir`, or SIGHUP to any backup, left a hidden file with the partial backup.
- **Cause:** Only the backup of a running cluster caught signals, and it did not catch SIGHUP.
- **Fix:** Both catch all three, except SIGHUP under `nohup`, and remove the file. The read of a data directory cannot be canceled, so the command does not wait for it. It also survives a closed standard error.
- **Cost:** Such a command exits with an error status, and not by the signal. SIGKILL or a crash still leaves `.rootcast-backup-*`; `O_TMPFILE` would cover that, but NFS and FAT lack it.
- **Test:** `TestInterruptedBackupLeavesNoFile` (test/operations).
