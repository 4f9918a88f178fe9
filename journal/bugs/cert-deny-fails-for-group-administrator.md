# `cert deny` failed for an administrator who does not own the cluster file

- **Found by:** a model testing [the atomic edit of the cluster file](denial-on-full-disk-corrupts-cluster-file.md). No release had the bug.
- **Symptom:** `chown: operation not permitted`.
- **Cause:** only root can give the new file the old one's owner.
- **Fix:** such a user overwrites the file, once a temporary copy has shown that the contents fit.
- **Test:** the scenario of this name.
