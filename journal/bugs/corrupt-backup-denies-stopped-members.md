# `restore --stopped` denied certificates for a corrupt backup

- **Found by:** a model reading release 0.9.0.
- **Symptom:** the restore failed, and had changed the cluster file and the credentials.
- **Cause:** the denials preceded the reading of the backup's body.
- **Fix:** with `--stopped`, the command first verifies all checksums.
- **Test:** `TestTruncatedBackupDeniesNoStoppedMember`.
- **Cost:** one more pass over the file.
