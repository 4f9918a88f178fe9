# The runbook's `push` could create an unreadable `credentials/`

- **Found by:** a model reading the runbook.
- **Symptom:** with a umask of 077 for root, the directory got mode 0700, and another user could not open the file in it.
- **Cause:** the archive has no entry for the directory, so tar creates it with the umask.
- **Fix:** the remote command sets the umask to 022. An existing directory keeps its mode.
- **Test:** none in CI, which does not run `push`. Its tar pipeline, run without ssh, gave mode 0700 before and 0755 after.
