# Any local user could block `cert deny`

- **Found by:** a model testing [the atomic edit of the cluster file](denial-on-full-disk-corrupts-cluster-file.md). No release had the bug.
- **Symptom:** the command waited without a limit.
- **Cause:** it took a blocking lock on a directory, which any reader can hold.
- **Fix:** it continues without the lock after 3 s.
- **Test:** `TestReaderCannotBlockEdit` in internal/node/config.
